# `cluster stop` left nodes running after a configuration change

**Found by** an independent tester (model), operator.

**Symptom.** After the `workers` line was deleted from `machine.properties`, or a coordinator got a new host in `cluster.properties`, `cluster stop` exited with 0. The workers above the default count and that coordinator kept running.

**Cause.** The command, and the shutdown of `cluster start --foreground`, derived the nodes from the current settings.

**Fix.** Both use `ClusterDirectory.listRunningNodes`, which also reads the node directories in `nodes/`. As before, a pid counts only if the last argument of that local process is the node's directory, which excludes copied pid files and reused pids.

**Cost.** One directory listing.

**Limit, by reading.** `cluster status` still looks up local processes by the settings.

**Test.** `StopCommandTest.stopsNodesThatTheSettingsNoLongerName` failed before. The tester's script passes on real processes.
