# Backups on a third worker exhausted the heap

- **Found by:** CI. [The fix for frequent losses](../graph-loss-cost.md) caused it, and no release has it.
- **Symptom:** `wcc` at the least admitted memory hit an `OutOfMemoryError` after one of three workers was killed, in three of three runs.
- **Cause:** After a loss, each survivor encodes the values of the units that have lost their other holder, all at once, and keeps those of the other survivor. Admission counts neither.
- **Fix:** These backups only save time, so a worker sends and keeps them only within an eighth of the memory that its units leave, and not after an `OutOfMemoryError`.
- **Cost:** With nearly full memory, a second loss before the first is replaced returns some units to their checkpoint, as it did before.
- **Test:** seed 2 of `LeastMemoryTest`.
