# An export that lost its result and a prepared part failed after it had changed the output

- **Found by:** a developer (model), as the cost of [completing without a result](recorded-export-without-result.md).
- **Symptom:** `DATA_LOST`, and the other machines had replaced the earlier output with an incomplete one. The earlier centroids were gone too.
- **Cause:** each machine deleted the replaced directory right after its own rename, and the record forgot its predecessor.
- **Fix:** both stay until a third checkpoint states that every member has renamed. A loss before it restores the record, and marks the attempts as reverted; workers move the replaced directories back with the code that already reverts an earlier release's attempts. After it the output has been whole, so the export completes, as if the disk had failed a moment later.
- **Rejected, not built:** deleting the replaced directories after the final commit. It needs no checkpoint, but a complete export would leave hidden directories for a while, and race with a user who moves their parent.
- **Cost:** one more commit and one more round through the tree for each export on the workers.
  Three alternating runs of a tiny export on three machines had medians of 184, 321 and 205 ms before, and 217, 213 and 172 ms after. The host was overloaded, so the difference is below the noise.
- **Remains:** after a restore the lost history may have completed the export, so its record is never reverted. With both losses on top of that, it fails with a changed output: `.aRestoredExportThatLosesItsResultAndAPreparedPartChangesNoOutput` is expected to fail. Reverting there would revive the centroids of an output that a complete export had replaced. The workers could tell the two apart by their staging directories; that is not built.
- **Wrong test:** the expected-to-fail test read `_GENERATION` before any export, so it failed for that reason alone. It now asserts the earlier output and its record.
- **Tests:** `OverlappingExportScenarioTest.anExportThatLosesItsResultAndAPreparedPartRevertsItsRenames` failed before. `.anExportThatLosesItsResultAndAPartAfterAllRenamesCompletes` found a mistake of the first version: it took a remaining staging directory for another worker's rename, and retried for ever.

## An export through a link starved

With the longer publication, `anOvertakenExportPublishesTheHighestGeneration` failed: the export through the link never overtook a queue, also not in eight trials. An overlapping checkpoint was rejected, so the export wrote everything again and met the next one. It now waits for the other export, with a `waitReason`, and the test is unchanged.
