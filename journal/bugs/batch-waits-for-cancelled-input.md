# An import waited for the input of a cancelled task

- **Found by:** random faults in the simulator, with tasks whose inputs have different producers.
- **Symptom:** The import never ended. A worker kept 22 tasks whose inputs all existed.
- **Cause:** A worker fetches the inputs of several tasks as one batch. One of them had ended elsewhere, and the holder of its input died. No needed task read that output, so nothing recomputed it, but the batch still waited for it.
  Idle workers usually hid this by running such tasks again. The earlier tests' tasks all read every producer.
- **Fix:** A batch stops waiting for the producers that none of its remaining tasks reads.
- **Cost:** None.
- **Test:** `SlowMachineTest.faultsDuringRecomputationChangeNoByte`, seed 116.
