# One transient read fault in a mapped block failed the job

- **Found by:** a developer (model), from reading the code.
- **Symptom:** `InternalError: a fault occurred in an unsafe memory access operation`. It was reproduced on real workers by a job that truncates a block's file, reads its points, and restores the file.
- **Cause:** a stage restarted only if [the verification](damaged-mapping-changes-result.md) after the task failed, but that reads the page again and succeeds.
- **Fix:** an attempt that fails with this error, wrapped or not, restarts its stage. The copy is not reported, since it is intact.
- **Rejected:** catching the error in `BlockContent`. The JVM may deliver it after the reading method has returned.
- **Cost:** the error does not name its file. A job whose own mapping faults in every attempt fails only after 100 restarts by one worker, and so does a job on a disk with that many transient faults.
- **Test:** `CustomJobIsolationTest.aTransientReadFaultInAMappedBlockRestartsTheStage` failed before.
