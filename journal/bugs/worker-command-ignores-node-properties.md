# `stagger worker` ignored `node.properties`

**Found by:** an independent tester (model), operator tools, by reading.

**Cause.** The command read only the machine's settings.

**Fix.** It reads the node's settings, as `stagger coordinator` does.

**Test:** `ForegroundNodesTest.workerCommandReadsNodeProperties`.
