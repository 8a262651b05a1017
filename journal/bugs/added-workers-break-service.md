# The service did not start after workers were added

**Found by:** an independent tester (model), operator tools. After `cluster start --workers N`, the unit's lower `--workers` made it exit with code 2, and the added worker outlived the unit.

**Cause.** A lower count was always an error, and the supervisor ended only its own children.

**Fix.** With `--foreground`, a lower count keeps the stored one. On a signal, the supervisor kills all of the machine's nodes. After SIGKILL, only its own children end.

**Test:** `ForegroundNodesTest`.
