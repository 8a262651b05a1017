# A reused key replaced another job's output

**Found by** an independent tester (model), outputs, on the fixes of repeated keys.

**Symptom.** After `job delete`, the same key with `--teleport` replaced the plain ranks without `--overwrite`.

**Cause.** The command line compared only the key, algorithm, parameters and main input's location with `job.json`.

**Fix.** The Java client submits a digest of its attachments and of each input's location and options, and compares it. As in Python, the warm start of a PageRank to a tolerance does not count.

**Cost.** `fingerprints` in each `job.json`. An output of an earlier release or another client has no such digest, so of its side inputs only the presence of a teleport is compared.

**Test.** `RepeatedCommandTest.aReusedKeyReplacesOnlyTheOutputOfTheSameInputs`.
