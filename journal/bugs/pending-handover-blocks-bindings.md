# A pending handover kept replacements idle

- **Found by:** a review (model) of the design.
- **Symptom:** While a requested handover could not commit, the grid only shrank.
- **Cause:** `SlotBinder` bound no slot after the request, and a graph needed a certified epoch before the checkpoint.
- **Fix:** Vacant slots are still bound, and each recovery is the requested checkpoint.
- **Cost:** A joiner may copy blocks that the next grid does not give it.
- **Test:** `GridScenarioTest.aJoinerTakesAVacantSlotWhileAHandoverIsDelayed`, `RepeatedLossTest.recoveryIsTheCheckpointOfARequestedHandover`.

The request still has no timeout, since the attempt now continues at full size.
