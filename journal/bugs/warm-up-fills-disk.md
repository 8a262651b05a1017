# The warm-up could fill a disk, and leave its files

- **Found by:** an independent tester (model).
- **Symptom:** With 256 MiB free, four workers filled the disk twice within 40 s, which can end a coordinator on it. After a stop during the warm-up, `--warm-up false` left up to 1 GB for good.
- **Cause:** The private cluster's workers respect the disk's reserve, but the generated input did not. Only a warm-up deleted the directory.
- **Fix:** Each part of the input needs 1 GB beyond the reserve, or the warm-up ends. A node without a warm-up deletes the directory when it starts.
- **Cost:** On a nearly full disk the first job runs on a cold JVM.
- **Test:** `WarmUpTest.endsBeforeItsInputEntersTheDiskReserve` and `NodeRestartTest.aWorkerWithoutAWarmUpDeletesTheFilesOfAnInterruptedOne` failed before.
