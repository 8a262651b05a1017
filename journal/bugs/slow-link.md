# One worker's slow link set the speed of a job

- **Found by:** an independent tester (model), and a run on 128 machines.
- **Symptom:** With 10 Mbit/s on one of eight workers, PageRank and k-means took 3 to 17 times as long as with that worker killed.
- **Cause:** Slowness was measured only as task time, so the worker kept its work and its roles.
- **Fix:** Workers measure how long their messages wait, and the leader [excludes](../degraded-workers.md) a worker whose load does not explain that.
- **Cost:** 10 to 20 small echoes a second for each worker that has traffic, and link tests of up to 2.4 MB while a worker is suspected or excluded. A wrong exclusion costs a loss and about 3 s of that worker.
- **Test:** `DegradedWorkerScenarioTest`, `DegradedWorkerPolicyTest`, and the simulator's seeds that end in 600 to 699. Without the rule, and at half of the test's present delay, PageRank took 23.0 simulated seconds against 6.2, k-means 14.1 against 7.1, and the point import did not end in 8 minutes.

The linked entry lists the failed attempts.
