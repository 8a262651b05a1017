# A coordinator that missed a restore erased what was confirmed since

- **Found by:** an independent tester (model), operator's tools.
- **Symptom:** four of five coordinators were restored and confirmed a dataset. The fifth returned with the discarded history, which had more elections, and became the leader. With a snapshot, it replaced the others' state, and the dataset vanished. With a short log, no request was answered. Since [workers are consulted](../four-of-five-with-two-old-disks.md), the four start without the fifth only with `--force-vote`, or if no worker reports.
- **Cause:** a restored log keeps its group id, identities, terms and indexes, so Raft could not tell the two histories apart.
- **Fix:** each term already has an id range that no other history repeats. A member's status and vote requests now carry the list of those ranges. Two logs conflict if no single run of Raft can have produced both: their committed entries diverge, or one violates leader completeness. Nobody votes for a conflicting log. A member that conflicts with a majority counts as absent, moves its log to `discarded-*`, and joins as a replacement. It checks this before it takes part, and every 2 s afterwards, because a paused member never restarts. With a conflict and no majority, starting members wait and log it.
- **Rejected, not built:** a new group id at each restore needs a restore command, and a copied directory has none. Yielding to any conflicting leader would let a paused leader of the discarded history evict the majority. Terms from the clock would decide the election, but not make the loser's log usable.
- **Cost:** at a start, the entries since the last snapshot are replayed on a copy of the state, twice if some are uncommitted. Each coordinator asks each peer for its status every 2 s, and the status grows by about 15 bytes for each term.
- **What remains:** a coordinator that returns before the restored ones have committed anything is simply the one with the newest log, as with old disks, and the restore must be repeated. Nothing confirmed is lost then. A resumed coordinator can follow the restored leader until its next check.
- **Tests:** `DiscardedHistoryTest`. No test isolates the check in vote requests.
