# Keeping an import's bytes where they are

## Problem

The import's scheduler was tuned on loopback and in a simulator without a cost for bytes. On separate machines a link carries 70 to 150 MB/s, while four threads consume 350 MB/s of pages.
The first import of 128 billion edges on 250 machines took 107 s under `rotating`, with 15 s of computing. It had [the dense pages](import-dense-ids.md), and the first row of the next table.

| Seconds | Phase | Why it ended late |
|---|---|---|
| 0 to 5.5 | Listing | Each machine compared its two copies of the input by checksum, partly from disk. |
| 5.5 to 15 in the median; 30 | `parse` | Two slow neighbors shared a shard. The slower one had started with the splits that its other neighbor could read. |
| 31 to 35; 53 | `collect` | Idle workers took all queued tasks of slow ones, which then sent their inputs. |
| 53 to 69 | `index`, `resolve` | The first all-to-all connections. The scheduler was replaced three times in this import, and about 30 workers began to parse again, without any failure. |
| 70 to 84; 105 | `build` | As `collect`: about 20 machines sent 3 to 8.7 GB, and the median one 2.0. |

## Decisions

| Cause | Change | Measured |
|---|---|---|
| Homes were ranges in slot order, which is unrelated to the shards' machines. On 32 machines, each block was sent twice. | A unit's home is its builder, within equal shares, if most units would otherwise move. The iteration keeps those groups. | Block bytes an edge: 5.3 on 32 machines, and then 3.2 on 250 |
| A stolen task left its holder, and each transfer was priced as if it were alone. | It runs twice instead, and only as many at once as keep the holder's link busy. | With the next four rows, on 32 machines: 0.23 GB of messages a machine, against 0.82 there and 1.4 on 250. None of the five was timed alone. |
| `index` ran in slot order too, so a range's own requests crossed the network twice. | A task runs beside the task with its index in the previous phase. | |
| Only an idle thread took a split. | Splits with few readers move as soon as the estimated ends differ. | |
| A suspicion took half a second at any size. | It takes 4 ms a worker and a sixteenth of the import's age, since it repeats all that a worker has done. | |
| 62,000 connections opened in one phase. | A worker opens its own once it has parsed its splits. | |
| One thread computed the checksums. | All do. | The median listing took 2.1 s on 32 machines before, and 4.0 s on 250 after. No gain shows. |

After these changes, one verified run on 32 machines under `rotating` imported in 35.3 s:

| Phase | Median end | 90% | Last | Its limit |
|---|--:|--:|--:|---|
| Listing | 1.1 | 1.7 | 2.2 | Checksums of 3.4 GB |
| `parse` | 9.0 | 10.9 | 11.7 | 26.5 thread-seconds |
| `collect` | 13.4 | 14.2 | 15.0 | 6.1 thread-seconds |
| `index` | 16.5 | 16.7 | 16.7 | An exchange |
| `resolve` | 17.9 | 18.6 | 19.2 | An exchange |
| `build` | 25.0 | 29.3 | 32.4 | 1.5 GB to the standbys, which ended at 35.3 |

## A slow worker built no unit

Two tests of `UnevenImportTest` were expected to fail: a worker at a third of the speed built 0 and 3 of 60 units, instead of 4 to 8. I suspected the balancer.
But a worker without tasks gets no results, and then planned each missed phase in a task of its own, for which those tests charge 450 ms. It now plans them in one.

## What stands in the way

- **A worker that slows down after parsing** keeps its whole share. Its pages cost as much to send as to use, so only a neighbor that parses the files again could help. That is not built.
- **The listing** precedes parsing, although only the commit needs the checksums: up to 4 s.
- **Each of the four barriers** took 1.1 to 1.8 s from the last task to the next phase's first. The scheduler sends up to 250 kB to each worker itself.
- **A cancelled fetch** is still answered in full.
- Starting the iteration before the second copies would hide at most 10 s, on links that the iteration needs too. It was not built.

## The tail of the build

In the [second night on 250 machines](page-time-table.md), 90% of the machines had built their units at 40 s, and the import ended at 63 s.
A machine sends 1.5 GB of second copies through a link of about 100 MB/s, which slows down with its processor. So the tail is the bytes on the slowest link.

| Option | Effect on that link | Verdict |
|---|---|---|
| Repeat its builds elsewhere | It sends about three times a block's size as input, and receives the block as its home. | It was happening, by my reading of the code: builds that wait for a full write buffer look overdue. They are now left alone. That night's traces were not at hand, so this cause is not confirmed. |
| A neighbor parses its files again | None. But one neighbor then needs about 7 s to parse, 3 s to index and 12 s to build and send. | No faster than a machine at a third of the speed. Not built. |
| Iterate before the second copies exist | The same bytes, beside the iteration's | A loss in that time would repeat the import. Not built. |
| **Pack the chunks** (`IntegerPacker`) | 0.62 to 0.63 of the bytes in crawl order, and 0.69 with hashed ids | Built. Packing takes 0.8 ns a byte and unpacking 0.6, on a busy Xeon. That is a loss on a network whose bytes cost under 4 ns. |

In frames of 32 values, near edges need 10.7 to 11.6 bits, and their deltas 10.1 to 10.9, so the packer takes no deltas. The deltas' entropy is 6.5 to 7.6 bits.

**No gain in time has been shown.** In one run on 32 machines under `rotating` with both changes, a machine sent about 1.07 GB during the build.
The phase took 17 s, against 16 s in the run above, on other machines and with other changes. The median machine had built its units after 7.6 s, and two slowed ones after 12 and 13 s. The last copy followed 4.4 s later.
So slowed machines still delay the import by at least 4 s. Neither change has run on 250 machines.

## A death every 5 s

With 60 million hashed edges, seven workers on four cores, and the oldest replaced every 5 s, the import did not end within 90 s in three runs. It had earlier taken 28 to 66 s, and had also timed out under load.
No earlier commit ran beside these, so a regression is not excluded.

| Run | The machine's load | Reported progress at 90 s |
|---|--:|--:|
| Without the JVMs' start-up caches | Up to 230 | 0.39, unchanged for 70 s |
| With them | 68 at its end | 0.83 |
| Also without the age in the time before a suspicion, once outputs have copies | 68 at its end | 0.85 |
