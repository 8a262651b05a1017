# `--overwrite` deleted an `--init` file

**Found by** a reader (model) of the code, as a lead.

**Symptom.** `kmeans --init out/mine.npy --output out --overwrite` completed, and the file was gone.

**Cause.** Only inputs that workers read were compared with the output.

**Fix.** `--init`, `--warm-start`, `--jar` and `--attachment` get the same check. The output's own centroids remain a valid start.

A later `job result --overwrite` and Python are [covered too](later-export-deletes-attachment.md).

**Test.** `JobArgumentsTest.overwriteKeepsAFileThatTheClientReads` failed before.
