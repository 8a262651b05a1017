# The service formed a second cluster on an empty disk

**Found by** an independent tester (model), operator.

**Symptom.** After a machine's disk was replaced or not mounted, its service created a local cluster in `/var/lib/stagger`. A run file on that machine then published the ranks of one shard, with exit code 0.

**Cause.** `cluster start` creates a cluster in any directory without `cluster.properties`, and the unit ran it unattended.

**Fix.** The unit waits for the mount, and fails and retries until that file exists.

**Rejected.** Refusing `--foreground` on a new directory would break a documented command of both releases.

**Limit.** An installed unit must be copied again. The test runs the unit's commands in a shell, not under systemd.

**Test.** `OperatorProcedureTest.theServiceStartsOnlyOnAnExistingCluster` failed before.
