# Repair from a slow last holder completed no copy

- **Found by:** an independent tester (model).
- **Symptom:** With 5 Mbit/s and eight targets, every block kept one copy, and the holder ran out of heap.
- **Cause:** Repair bounded the copies of a target, but not of a source. A read failed after 10 s without a whole chunk, and overdue copies got second targets. The packed chunks of all of them stayed queued on the heap.
- **Fix:** A window for each only holder, and timeouts that count arriving bytes. See [the design](../slow-sole-holder.md#repair).
- **Cost:** After a loss, each remaining holder starts with two copies at once. On a good link, 82 MB took 2 s twice, against 2 s and 1 s before.
- **Test:** `SlowSoleHolderScenarioTest.repairSendsEachBlockOnce` failed before. `TransferChannelTest` was written with its fix.
