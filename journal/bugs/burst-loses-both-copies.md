# Two disks that are lost at once can take data that cannot be recomputed

- **Found by:** a review (model) of the documents. Reproduced in the simulator.
- **Symptom:** `DATA_LOST` for an attachment, for the import of an uploaded, changed or deleted input, or for a result that was read.
- **Cause:** A commit waits for two copies. `--copies 3`, and the third copy of a result, follow about 2 s later.
- **Status:** Open. The promise covers one failure at a time.
- **Test:** `BurstLossScenarioTest.aJobSurvivesTwoLostDisksBeforeTheThirdCopy`, expected to fail.

**No fix removes it.** Once the input is gone, the copies are the only source of the data, and a burst that takes all of them leaves nothing to read. With two failure domains, or full disks, there is no room for a third that fails independently.
A result that was read could be computed again, but with other values, which would turn a reported loss into a wrong answer.

| Attempt | Outcome |
|---|---|
| Three copies by repair | Run in the simulator. The job survives two lost disks 10 s after the import, and fails if they are lost right after it. |
| Commits that wait for three copies | Not built. It would close that window for two losses, and not for three. Every import and checkpoint would wait for half as much traffic again, and need three domains. |
| Keeping an upload beside its import | Not built. It is two more copies for uploads only, at the size of the text. |

The case is narrower than it was: a deleted warm start, a greater `errorBound`, a cancelled recomputation and an expired holder no longer lose data.
