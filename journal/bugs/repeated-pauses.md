# A worker with repeated pauses set the speed of a job

- **Found by:** an independent tester (model).
- **Symptom:** With one of eight workers paused for 1.8 s of every 2, PageRank and k-means took 5 to 6 times as long as with that worker killed.
- **Cause:** Nothing added up the pauses. The worker got its work back after each, and by the tester's reading, each also raised the timeouts.
- **Fix:** The leader [excludes](../degraded-workers.md) it early in its second pause, and readmits it after it has passed link tests for some seconds.
- **Cost:** As for [a slow link](slow-link.md). The first pause costs what it did before, so a job of 4 s still takes 1.5 to 1.7 times as long.
- **Test:** `DegradedWorkerScenarioTest` and `DegradedWorkerPolicyTest`. Without the rule, PageRank took 20.4 simulated seconds against 5.9, and k-means 36.1 against 6.5. The two imports met the limit without it.
