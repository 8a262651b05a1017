# A keyed PageRank conflicted with its retry from another machine

**Found by** an independent tester (model), clients.

**Symptom.** `CONFLICT` for an identical command on a client without a copy of the warm start.

**Cause.** One client sent `DIRECTORY/ranks` with the options of a result table, and the other sent `DIRECTORY`.

**Fix.** The coordinator compares the two as equal, and `JobRequest.matchesJob` accepts the digest of either.

**Cost.** One field in the log: only entries with `normalizes_warm_start` apply the rule, so stored logs replay unchanged.

**Test.** `OutputAsInputScenarioTest.aKeyedRetryMayNameTheOutputInsteadOfItsRanks` failed before. It does not cover the digest.
