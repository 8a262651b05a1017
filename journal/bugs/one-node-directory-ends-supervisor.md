# One node's failed directory ended all nodes of its machine

**Found by:** an independent tester (model), operator tools. With one read-only `nodes/ID`, `cluster start --foreground` exited, also at every restart.

**Cause.** One node's `IOException` ended the launch loop, and attached nodes end with their launcher.

**Fix.** The launcher starts every node that it can. The supervisor reports and retries the others; a plain start reports the first error at the end. A process whose pid cannot be written is killed.

**Test:** `ForegroundNodesTest`.
