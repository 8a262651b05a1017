# A slow worker delayed rounds whose moves need a rebuild

- **Found by:** a review (model) of weakened tests.
- **Symptom:** Two workers at a third of the speed cost a job over 15%, and slices returned slowly to a recovered worker.
- **Cause:** A slow worker kept a lag of a tenth of the round even while moves were free. Later moves then cost rebuilds, whose time the thieves underestimated.
- **Fix:** A slower worker needs no minimum gain, and a thief's first rebuild needs a larger one. The slow return [is unchanged](../exact-round-slow-workers.md#costly-rebuilds), since a faster one lengthens those jobs.
- **Cost:** About 15% more moves in a simulation with changing speeds.
- **Test:** `ExactRoundStageTest.stragglersCostLittleMoreThanTheirLostCapacityWithCostlyRebuilds`. The three other `…CostlyRebuilds` tests are still expected to fail.
