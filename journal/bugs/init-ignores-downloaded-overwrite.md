# k-means started from centroids that a downloaded overwrite had replaced

**Found by** an independent tester (model), clients.

**Symptom.** One machine replaced its copy of an output on the workers by an export without `--output-on-workers`. From every other machine,
`--init` then read the replaced centroids, with exit code 0.

**Cause.** `OutputLookupStage` treated a directory without `_GENERATION` as missing.

**Fix.** Each worker reports a checksum of such centroids. The lookup fails with `INVALID_INPUT` if a copy without a generation differs from the
selected one, as `--input` does. Nothing orders the two, so neither is preferred. An equal copy is accepted.

**Cost.** Each worker reads the centroids that it has without a generation at any requested location.

**Limit.** A download on a machine without a worker that is up is visible only to that machine.

**Tests.** `OutputLookupScenarioTest.rejectsOtherCentroidsWithoutAGeneration`, which failed before, and `acceptsEqualCentroidsWithoutAGeneration`.
