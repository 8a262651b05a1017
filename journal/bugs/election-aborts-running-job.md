# An election aborted the jobs in the slots of suspended jobs

- **Found by:** an independent tester (model). For waits for a machine it is a regression of b4c36936.
- **Symptom:** Jobs waited for an absent machine, and later jobs computed in their slots. After an election, each waiting job sent one of them back to its checkpoint.
- **Cause:** Slots went to the earliest jobs that were not suspended, and only the leader knows a suspension. So every resumption displaced a job, even one that failed again at once.
- **Fix:** A job with a running attempt keeps its slot, and the others take the free slots in submission order. Attempts are replicated, so this holds for every kind of suspension. A job whose suspension for memory or disk space ends starts no attempt until the next reconciliation has given it a slot.
- **Rejected, not built:** Replicating each suspension. A host that returns without the files would still displace a job.
- **Cost:** A resumed job waits until one of four attempts ends. After an election so does a waiting job, which can therefore report a missing path later than after 2 minutes. Its deadline still applies.
- **What remains, by reading:** A later job still [yields its memory](suspended-job-deadlock.md) to an earlier one that does not fit beside it, also when only an election has resumed that one. If a job resumes while the start of another is in flight, both can get the last slot, and the latest of the five restarts.
- **Test:** The three cases of `RunningSlotScenarioTest` failed before. No test has a job that resumes from a disk shortage beside four computing jobs.
