# A restore from an older tar archive hid lost shards

**Found by** an independent tester (model), late fixes.

**Symptom.** The job completed on 10,000 of 12,000 edges.

**Cause.** `tar` keeps whole seconds, so no restored file counted as unchanged.

**Fix.** A file with the same size and the truncated time is unchanged.

**Test.** `ShardHistoryScenarioTest.findsAnOlderBackupThatWasRestoredWithWholeSeconds` failed before.
