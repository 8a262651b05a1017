# One machine's numbered sequence counted as the whole input

- **Found by:** a review (model) of the documents and the journal.
- **Symptom:** Each machine numbered its own `-of-N` sequence. With only one of them up or left, the job succeeded on its shards.
- **Cause:** A complete sequence was evidence wherever its files were.
- **Fix:** If one host has every file, the names prove nothing while a host is absent, or after the removal of a machine with its own file system at that path. The metadata now records those paths, each with the time of the last removal.
- **Cost:** A whole input on one machine, or copied to all, then needs `--file-count N` or a manifest. The record of a removal never expires: the machine may have written its shard before the others did. Removals under earlier releases are not recorded.
- **Not chosen:** Accepting a sequence with copies on two hosts. One machine's sequence with a backup looks the same.
- **Test:** `LostHolderScenarioTest.aSequenceOnOneHostIsEvidenceOnlyWhileNoHostIsAbsentOrRemoved` failed before. Two tests of `ShardEvidenceScenarioTest` asserted the wrong run; one now asserts the refusal, and the other spreads its sequence over two hosts.
