# A link that returned to an earlier snapshot was refused

**Found by** an independent tester (model), late fixes.

**Symptom.** `DATA_LOST` for files that had never existed there. 83cadd4 did not have this.

**Cause.** The newest listing of the location was always mapped onto its present target.

**Fix.** That happens only if the location has no listing with this target, or [the directory has moved back](shard-history-moved-back.md).

**Test.** `ShardHistoryScenarioTest.acceptsALinkThatReturnsToAnEarlierSnapshot` failed before.
