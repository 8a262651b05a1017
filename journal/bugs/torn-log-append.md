# A torn log append made the metadata unopenable

- **Found by:** the design review (model), from Ratis's source, and an independent tester (model), recovery.
- **Symptom:** after `SIGKILL` during a 1 MiB append, a sole coordinator exited with `ChecksumException`. With two torn logs of three, there was no leader, and no documented step recovered.
- **Cause:** segments are preallocated with zeros, so a partial record fails its checksum instead of reaching the end of the file. Every such failure counted as corruption.
- **Fix:** `LogValidator` runs before Ratis, and drops invalid bytes after the entry in the `CommitMarker`. It also syncs the last segment, which Ratis assumes after a kill, and finishes a truncation that ended before its rename.
- **Rejected, not built:** dropping any invalid last record followed by zeros, as the review proposed. A damaged committed record looks the same, and a power loss can write a later sector of a batch without an earlier one. Only a log that has no marker yet is judged by its content.
- **Cost:** see [damaged-log-passed-as-shorter.md](damaged-log-passed-as-shorter.md).
- **Tests:** `DamagedLogTest.threeTornLogsRestartWithEveryCommittedEntry`; `LogValidatorTest` tears an append at every byte. No real power loss was run.
