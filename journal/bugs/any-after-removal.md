# `--file-count any` did not notice a removed machine

- **Found by:** a review (model) of the documents and the journal.
- **Symptom:** The job succeeded without the removed machine's shards.
- **Cause:** `any` waits only for registered machines.
- **Fix:** It is refused if a file is older than the [recorded removal](sequence-of-one-machine.md) of a machine with its own disk at that path. The error names `--file-count N`. An input that was written after the removal runs, and so does one with an output on the workers, whose list of parts is checked.
- **Cost:** A directory that keeps old files needs a count or manifests after a removal, even if that machine had nothing there.
- **Remains:** The rule only adds refusals, so a fast clock can bring back the wrong run, and so can a machine that is removed before the others have written. An emptied machine [cannot be detected](../equal-runs.md).
- **Test:** `LostHolderScenarioTest.anyRefusesFilesFromBeforeARemoval` failed before. The last step of `WorkerExpiryScenarioTest.noJobCompletesWithoutTheShardsOfExpiredHosts` asserted the wrong run; it now asserts the refusal, and completes with a count.
