# One unreadable block discarded a whole graph checkpoint

- **Found by:** a review (model) of the documents.
- **Symptom:** An attempt that started while both holders of one block were down began at round 0, and `--round latest` could then return an earlier round.
- **Cause:** The leader assigned a checkpoint only if every block was readable. Only a worker knows whether a job needs all units at one round.
- **Fix:** The root marks the checkpoints of a job with a tolerance, and the leader then assigns their readable entries. The other units start from their initial values, as after a takeover without a backup. Stored entries lack the mark, and keep their outcome.
- **Cost:** None. The round count continues, but the next bound can be worse than the checkpoint's. `--rounds` still needs every block.
- **Test:** `PartialCheckpointScenarioTest`.
