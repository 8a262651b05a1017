# A damaged log passed as a shorter history

- **Found by:** an independent tester (model), durability.
- **Symptom:** with three overwritten bytes in a record's length, or a truncated segment, a sole coordinator started, and answered `NOT_FOUND` for a complete job.
- **Cause:** Ratis takes a record that reaches past the end of the file for a torn write, and a zeroed header for an empty segment. It then truncates or deletes the file. Nothing outside the log said how long it had been.
- **Fix:** each member syncs a `CommitMarker` before an entry takes effect. `LogValidator` refuses a log that ends before it, and changes no file. Followers learn of a commit late, so only the leader's marker is sure to be current. A damaged member therefore reports its marker as its last entry, and its peers elect no shorter log.
- **Rejected, not built:** a marker written once, which detects only an empty log; an unsynced marker, which misses damage that comes with a power loss.
- **Limit:** at the first start on a disk of an earlier release there is no marker, so a damaged last record or a clean truncation still passes. The workers then [retain their blocks](rolled-back-metadata-deleted-blocks.md) only if those are newer than the log.
- **Cost:** a second synchronous write for each batch of committed entries, and the file `committed-PEER`. On a busy shared machine, the median of 300 sequential one-entry requests in three alternating runs went from 7.0, 6.8 and 7.6 ms (83cadd4) to 8.8, 8.2 and 8.7 ms with one coordinator, and from 16.7, 19.3 and 20.5 ms to 20.2, 21.4 and 16.9 ms with three. That includes the workers' position files on the same disk.
- **Tests:** `DamagedLogTest.soleMemberRefusesAShorterHistory` and `oneMarkerKeepsThreeTruncatedLogsFromElectingALeader`; `LogValidatorTest` damages every committed byte.
