# `--file-count any` did not notice a removed machine

- **Found by:** a review (model) of the documents and the journal.
- **Symptom:** The job succeeded without the removed machine's shards.
- **Cause:** `any` waits only for registered machines.
- **Fix:** It is refused after the [recorded removal](sequence-of-one-machine.md) of a machine with its own disk at that path. The error names `--file-count N` and manifests. Only an input inside one output on the workers runs, since its list of parts is checked.
- **Cost:** After the first such removal, `any` no longer works at that path, even for a night that was written for the remaining machines. S3, shared mounts, manifests and counts are unaffected.
- **Failed attempt:** The first rule refused only files that were older than the removal. A fast clock defeated it, and so did a machine that wrote its shard and was removed before the others wrote theirs. That night and one written for the remaining machines have the same files and times, so a rule that refuses the first must refuse both. It also exempted every input that reached an output, although a glob can reach plain shards or a second output too.
- **Remains:** An emptied machine [cannot be detected](../equal-runs.md).
- **Test:** `LostHolderScenarioTest.anyRefusesFilesFromBeforeARemoval` and `.anyRefusesANightWhoseProducerWasRemovedBeforeTheOthersWrote` failed before. The first asserted that a later night runs with `any`, and now runs it with a count. `ReplacedGenerationScenarioTest.aJobRefusesItThroughAGlobOrLink` now reaches the catalog's check with a count. The last step of `WorkerExpiryScenarioTest.noJobCompletesWithoutTheShardsOfExpiredHosts` asserted the wrong run; it now asserts the refusal, and completes with a count.
