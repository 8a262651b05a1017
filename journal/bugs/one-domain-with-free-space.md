# A job that could not get two copies was never refused

- **Found by:** independent tester (model), durability.
- **Symptom:** with one of two machines full, `pagerank --detach` did not return.
- **Cause:** admission summed the free space of all hosts, and a failed write was retried without limit. One silent worker also disabled the check.
- **Fix:** `DiskSpace` counts at most twice the space outside the largest failure domain, from each worker's last report. [Failed writes](imports-filled-the-disks.md) now reach the leader.
- **Cost:** none measured.
- **Test:** `DiskShortageScenarioTest.aJobIsRefusedIfOnlyOneFailureDomainHasSpace`.
