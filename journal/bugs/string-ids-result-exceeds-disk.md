# A job with string ids was accepted although its result could not fit

- **Found by:** independent tester (model), core.
- **Symptom:** PageRank on URLs, or k-means with an id column of URLs, computed and then waited for ever with "the disks are full" on an otherwise empty cluster.
- **Cause:** [the estimate](no-disk-space-for-the-result.md) assumed 8-byte vertex ids and points without ids, but each result block and graph checkpoint repeats the ids.
- **Fix:** a graph's round counts `textIdBytes`. An import of points records `encodedIdBytes`, and their labels count those bytes and 8 for each point.
- **Cost:** a graph still reserves three rounds, since its checkpoint count is not known in advance. So a job that would end before its first checkpoint can be refused where one round would have fitted. A jar's job that imports an id column is assumed to return a table by id.
- **Not covered then:** point datasets of earlier releases, and a jar's job on a stored dataset. See [the later fix](../stored-ids-exceed-disk.md).
- **Test:** `DiskShortageScenarioTest.aJobWithStringIdsIsRefusedUnlessItsResultFits` failed before, for graphs and points. It also completes each job with 25% more space than the ids need.
