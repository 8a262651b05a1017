# A result counts as read when a lease serves a block

**Problem.** All reads of a job have the same values, and a recomputed PageRank differs within its tolerance. So a result that a client may have seen is never recomputed.
Opening a lease counted as a read. A download that got nothing, because the holders were down, therefore turned a recoverable loss into `DATA_LOST`.

**Invariant.** The log orders the first served block of a result and its replacement.

| Order | Outcome |
|---|---|
| The read's entry comes first | The result stays for good. |
| The replacement comes first | It closes the leases of the old result. The read's entry fails, no block is served, and the client opens another lease. |

The entry follows the transfer from the holder, so a failed transfer records nothing. It costs one entry for each concurrent first read.

**Wrong guess.** That alone would have fixed only results of one block. A download gets the available blocks first, and is then recorded although it cannot finish.
A first download therefore gets no block while one has no live holder. A holder that is lost during the download still ends it for good.

**Rejected.** Recording the read only when a download has got every block: a client of the HTTP API can use single blocks.

**A result that is lost with its dataset.** The recomputing job was refused like any new job on an unavailable dataset. It now waits, and has the dataset imported again like an accepted job.
If that is impossible, the export shows the cause. Otherwise it would claim a recomputation for as long as the holders are away.

**Tests.** `RecomputeScenarioTest`. Its case of a result that a client may have seen only opened a lease, and now reads a block.
