# `--overwrite` deleted an `--init` file

**Found by** a reader (model) of the code, as a lead.

**Symptom.** `kmeans --init out/mine.npy --output out --overwrite` completed, and the file was gone.

**Cause.** Only inputs that workers read were compared with the output.

**Fix.** `--init`, `--warm-start`, `--jar` and `--attachment` get the same check. The output's own centroids remain a valid start.

**What remains.** A job does not record these paths, so a later `job result --overwrite` cannot check them. Nor does a Python request keep the path of its centroids.

**Test.** `JobArgumentsTest.overwriteKeepsAFileThatTheClientReads` failed before.
