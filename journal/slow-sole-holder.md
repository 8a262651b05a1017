# A slow link with the only copy of some data

Such a worker cannot be left out, so the least time is its own bytes over its rate. [Degraded workers](../docs/internals/degraded-workers.md#restricted-members) and [storage](../docs/internals/storage.md#repair) state the rules.
All times are single runs, on five cores of a loaded machine unless they are simulated.

## Repair

At 5 Mbit/s with eight targets, no copy had ended after 408 s, and 247 MB were sent for 82 MB. Now repair takes 142 s and sends 83 MB, where the link needs 131 s. The changes were measured only together.

| Change | Why |
|---|---|
| A window for each only holder, from 1 to 64 copies | A fixed limit is too high for a slow link, or too low for a fast one. Blocks with two live holders have no window, so the handover of a preempted worker has none either. |
| An overdue copy is requested again from the same target, unless its source has ended a fast copy since or the target is excluded | A second target only halves the rate of the first. |
| A read counts the bytes of its connection as progress, until a probe overtakes its chunk | A timeout for whole chunks fails at some rate, whatever the window. Jobs read without a window. |
| Chunks are not packed while an eighth of the heap is queued | A packed chunk is on the heap, and a mapped one is not. |

## Imports

On 25 machines, a worker with 10 Mbit/s alone had 2 of 400 files. Its counters show that it sent 110 MB during PageRank's import: a full share, of which the two files were about a ninth.
Its socket buffers held up to 25 MB, or 20 s of its link. So its heartbeats and handshakes probably waited in one queue behind them, although they have their own connections.
k-means also gave it partitions, which were lost each time that it was declared down.

| Option | Outcome |
|---|---|
| A longer failure timeout for an excluded worker | Not built. It would still send a full share, and its real loss would be noticed late. |
| Limit the unacknowledged bytes of all connections in the transport | Not built. It needs an estimate of the rate on the path of every message. |
| Restrict a member during an attempt | Not built. By its exclusion it has read its share, and each import would need its own way to take that back. |
| Restrict it at the start, and restart for that | Chosen. The stages treat it as a leaving worker, which already gets no role or copy. |

Six workers, 48 files, 10 Mbit/s, and one file without another copy:

| Job | Version | Time | Sent |
|---|---|--:|--:|
| k-means, a file of 6.4 MB, the worker not yet excluded | Restriction | 175 s | 194 MB |
| | and link tests that count arriving bytes | 41 s | 34 MB |
| The attempt of that job with the restriction | | 6.3 s | |
| PageRank, a file of 5.1 MB, the worker excluded | | 11.7 s, with an import of 5.6 s | 4.4 MB |

## What failed

| Wrong guess | How it showed | Change |
|---|---|---|
| A slow link is excluded within seconds. | It took 104 s. The echoes of link tests waited behind copies for longer than their timeout, which counts as no evidence. | After 1 s, a test reports the rate at which those copies arrive. It then took 17 s. |
| A leaving scheduler can hand over at any time. | Its successor had no listing yet, and restarted the import eleven times. | A restricted member is never the first scheduler. |
| Half a minute without a message is a cut. | The simulated job lost the slow worker as one side of a cut, and failed. | Five minutes for a restricted member. |
| Only what the slow worker sends is left from the earlier attempt. | Dropping that gained nothing: 154 s against 134 s, simulated. Others had queued 200 KB towards it. | Both ends drop their queues: 32 s. |

## Left

- Before its exclusion, a slow owner of points starts all its background writes, because a stalled write frees its slot. They time out and are repeated. A limit on stalled writes would delay the hedges after the loss of a rack, and was not tried. If the job cannot spare the worker's failure domain, this does not end.
- Nothing gives heartbeats priority on the link. A restricted member and repair queue about 2 MiB, which takes the failure timeout of 10 s below 2 Mbit/s if the link has one deep queue.
- With k-means started during such a repair, two runs took 263 and 273 s and sent about twice the 82 MB. The job ended after 275 s in the second. Some reads still failed once after 10 s. The job and repair probably fetch the same blocks, but that was not traced.
- A restricted member can still be the root or an inner node of the listing's tree.
- None of this has run on separate machines.
