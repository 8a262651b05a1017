# An input that moved to another volume and back hid a lost shard

**Found by** an independent tester (model), late fixes, on the fix of [shard-history-link-rollback.md](shard-history-link-rollback.md).

**Symptom.** The job completed on 5,000 of 6,000 edges.

**Cause.** The old listing of the first volume decided, as after a rollback.

**Fix.** It is no rollback if the input has a file that only the newest listing had.

**Test.** `ShardHistoryScenarioTest.findsALostShardOfADirectoryThatHasMovedAwayAndBack` failed before.
