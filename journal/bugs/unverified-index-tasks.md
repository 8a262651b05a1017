# Damage before an index task failed a graph job

- **Found by:** a design review (model).
- **Symptom:** A block that was damaged after its unit had opened failed an accepted job with a decoding error.
- **Cause:** The index tasks read the mapping without verifying it.
- **Fix:** They verify it as the other tasks do, so the stage restarts on another copy.
- **Cost:** One more checksum pass over each block in an attempt.
- **Test:** `DamagedBlockTest.damageBeforeAnIndexTaskRestartsTheStage`.
