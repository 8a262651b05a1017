# An accepted job failed because its holders were away for 15 minutes

- **Found by:** a review (model) of the documents. Reproduced in the simulator.
- **Symptom:** `DATA_LOST` for a job whose input was deleted, although the disks could return.
- **Cause:** The last holders of a block expired after 15 minutes, and the block then counted as lost.
- **Fix:** A holder does not expire while an unfinished job pins one of its unavailable blocks. Only `cluster remove`, or a return with an empty disk, shows that the disk is gone.
- **Cost:** If the machines never return and the data cannot be recomputed, the job waits for an operator or its deadline. While such a holder is overdue, the leader scans the unfinished jobs' manifests once a second.
- **Test:** `WorkerExpiryScenarioTest.theLastCopiesOfAnAcceptedJobStayUntilTheyReturnOrAreRemoved`.

**Rejected.** Never expiring the holder of any unavailable block: a repeated `run` would wait for a lost result instead of computing a new one.
So an export keeps no holder from expiring, and still fails with `DATA_LOST`. It frees nothing, and succeeds when it is repeated after the holder's return.
