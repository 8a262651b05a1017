# A graph job waited for a cut between two groups, or for two paused holders

- **Found by:** the developers' (model) own simulator tests, which were expected to fail.
- **Symptom:** PageRank waited until the fault ended.
- **Cause:** no epoch can exclude both holders of a unit, and frames between two groups have one route. The leader noticed a cut only pair by pair, after 34 s each.
- **Fix:** the leader [finds the cut](../network-cuts.md), has the blocks of one group copied elsewhere, and continues without that group.
- **Wrong guess:** that two paused holders need a third. The test's fake leader never declared them down. The real one does so after the failure timeout, and the job completes without any change. A shorter pause of both is still awaited.
- **Failed attempt:** a group has both copies of its units' blocks, so the rule that keeps the only holders kept both sides for ever. It now requests the copies that let one side go.
- **Cost:** one more copy of the blocks that only the excluded side had.
- **Test:** `GroupFaultScenarioTest`, which [replaces](../replaced-fault-tests.md) two cases of `GroupFaultTest`.
