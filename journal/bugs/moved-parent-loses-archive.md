# A returning worker deleted an output whose parent had been moved away and back

- **Found by:** a review (model) of the known issues.
- **Symptom:** A machine missed an `--overwrite` while its old parts were archived below a renamed parent. After the parent was moved back, the worker deleted them.
- **Cause:** A rename sets no time below the renamed directory, and only the output's own tree was read.
- **Fix:** A rename changes both the directory and its parent. The worker keeps the output if any such pair above it has changed since the export, up to the allowed root or the nearest mount point.
- **Cost:** If other programs write to two consecutive directories above an output while the worker is down, the replaced generation stays until the next overwrite or `output delete`. Readers skip it. Rarely, the first directive can precede the first scan of the mounts, with the same effect.
- **What remains:** A rename of the allowed root itself, or of a directory above it, is not seen. Directories such as `/` and `/srv` change all the time, so those times cannot tell a rename from an ordinary run, in which the generation must be deleted.
- **Test:** `StaleOutputsTest.keepsAnOutputWhoseParentWasAwayDuringTheExport` failed before.

The first version had no bound at mount points, and six scenarios failed: the simulator mounts a host's disk by renaming it.
Deleting only while the export runs was rejected, since a machine that is down would then never free the space.
