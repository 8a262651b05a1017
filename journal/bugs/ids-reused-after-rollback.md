# Block and job ids were reused after a metadata rollback

- **Found by:** two independent testers (models), durability and operator tools.
- **Symptom:** after a restore, a new dataset contained blocks of a forgotten one. k-means exited with 0 and thousands of wrong labels. Job ids repeated, and output generations went back.
- **Cause:** all of these come from one replicated counter, which only the first entry set from the clock. The ids of uploaded blocks also relied on the Raft term, which a restore repeats.
- **Fix:** every entry carries its term's `first_scope`: the wall time in microseconds, or the counter if that is higher, plus an arbitrary offset below a million. Entries without the field replay as before. Uploads use it in place of the term.
- **Rejected, not built:** milliseconds without an offset, which repeat if the clock is restored with the disk. Random ids, because attempts and generations are compared by order.
- **Limit:** if the clock goes back too, two ranges of n ids overlap with a probability of about 2n in a million, and generations may decrease.
- **Cost:** job ids have ten characters after `job-`, not eight. A snapshot keeps one range for each term that appended an entry.
- **Test:** `RollbackScenarioTest.idsIncreaseAcrossARollback`.

## After a forward step of a clock

- **Found by:** a developer (model), by reading, and then reproduced in the simulator.
- **Symptom:** a leader's clock had been fast, so the counter was ahead of the wall time. After a restore, new ids were lower than the lost ones, and could grow into them.
- **Fix:** a leader that hears of a position that it lacks starts a new range above it, with a new offset. That precedes the worker's registration, and so every attempt with that worker.
- **Rejected, not built:** a larger offset. It would keep the counter ahead of the wall time for good, and gives no order.
- **Limit:** ids that the lost history allocated after the last directive to any returning worker are avoided only by the offset.
- **Cost:** one more range in the snapshot for each such restore.
- **Test:** `RollbackScenarioTest.idsIncreaseAcrossARollbackAfterAForwardClockStep` failed before.
