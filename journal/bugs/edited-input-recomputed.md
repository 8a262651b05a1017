# A recomputation took an edited input

- **Found by:** a review (model) of the documents and the journal.
- **Symptom:** After an edit that kept sizes, modification times and the three samples, and the loss of every copy of a block, a job succeeded on the edited data. k-means went on from a checkpoint of the old data.
- **Cause:** A repeated import was compared with the first only by its listing.
- **Fix:** Each import and join commits a checksum of all rows that it has read (`RowChecksums`). The leader refuses the commit of a repeated stage with another one (`InputChanges`). No transition changed: the earlier checksum is in the stages or the job record that a recomputation already keeps.
- **Cost:** See [the decision](../input-checksum.md). Data that an earlier release imported has no checksum, and is still compared by its listing.
- **Test:** `EditedInputScenarioTest`. Its three cases on graphs failed before.
