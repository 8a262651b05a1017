# The first night after an upgrade started cold if one machine was down

**Found by** an independent tester (model), clients.

**Symptom.** An output of 83cadd4 has its centroids on one machine. With that machine down, `{previous-date}` skipped the night, with exit code 0.

**Cause.** `OutputLookupStage` skipped a location without centroids even if a host was absent.

**Fix.** If an absent host may have taken part in the export, the lookup returns the location without centroids. The client uses its own copy of
that generation, or fails with `INVALID_INPUT`. A wait in the stage was rejected, because it would also block a client that has the centroids.
An empty result alone did not work: opening it gives `NOT_FOUND`, so the job has the metric `lacksCentroids`.

**Cost.** Those outputs do not name their hosts, so any absent host causes the error if the centroids are missing.

**Test.** `OutputLookupScenarioTest.reportsALocationWhoseCentroidsMayBeOnAnAbsentHost`, which failed before.
