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

## The rules of recomputation

If no holder of a block answers for 3 s, the cluster computes it again. It first lists the input, and continues only if the names, sizes, content samples and modification times of the files are unchanged.

| The block belongs to | What runs again |
|---|---|
| A running job's imported data | Its whole import. k-means then continues from its checkpoint, and a graph job starts over. |
| A stored dataset that an accepted job reads | The dataset's import, as a job of its own, which replaces the dataset |
| A result that is not complete yet | The iteration |
| A complete result that was never read | The whole job, and if necessary its stored dataset, once an export by the workers needs it. [The reported `errorBound`](bugs/recomputed-error-bound.md) covers the new result. |

A staged export that had started before the loss fails with `DATA_LOST` once the result is recomputed, and a download's lease is closed, so that no location mixes two results. A first download gets no block while one is unavailable. The commands and the Java client then export again.

A recomputation ends as soon as the holders return; if it is a job of its own, as `CANCELLED`.

A job that cannot recompute a block tries again every 30 s.
