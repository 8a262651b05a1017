# Importing sorted, dense ids without copies

## Problem

On 32 machines of 4 cores with 512 million edges each, the import took 101 s, of which the compute threads needed 15. Garbage collection stopped each worker for 80 core-s:
a first access to a heap page costs about 5 core-s a GiB on those virtual machines, and the tasks' arrays outlived the young generation.
[The phases](import-phases.md) stored each edge three times, and decoded it to `long` arrays twice. By the arrays' sizes, that allocated about 50 bytes an edge.

## Roofline

Thread CPU time in `LocalPipeline` on four cores of a Xeon whose other 28 were busy: 256 million edges in crawl order (`--lift 8`, zstd), the second repetition in one JVM.
The unchanged reader varied from 47 to 67 ns between runs. The limits are estimates, apart from zstd, which is its share of a profile.

| ns an edge | Limit | Before | After 7901ecf8 |
|---|--:|--:|--:|
| `parse`: zstd 19, digits 5, one pass | 26 | 48.8 | 46.6 |
| `route` | 0 | 1.5 | None |
| `collect`: one pass, and a sort of 0.15 far targets an edge | 4 | 32.7 | 12.8 |
| `index`, `resolve` | 3 | 10.2 | 10.9 |
| `build`: a counting sort, and a sort of the far edges | 7 | 32.6 | 18.7 |
| **CPU** | 40 | **125.8** | **89.0** |
| Bytes of pieces | 2.5 | 8.0 | 3.4 |

Replicating the 2.9 bytes of a stored edge costs another 26 ns on the machines' network, and takes 14 s. With parsing, that is the floor: about 25 s.

## Design

| Subject | Chosen | Not built |
|---|---|---|
| A page | Near edges as raw int16 differences, and far targets in a column of their own. It has 2.24 bytes an edge, where variable lengths had 2.29. | An escape code in one column keeps the edge order, for 0.3 bytes and a pass more. |
| Numbers | Every id in the span of a range's sources has a number, so the differences hold for numbers too. Only far targets are sorted. | Keeping that order for `build` fails for clustered vertices, so `build` sorts again. |
| Other ids | They are hashed to numbers and written as such pages, so `build` has one kind of input. | |
| Routing | A range reads the parsed segments that overlap it, and encodes only the two pages at its ends again. | Page bounds in the summaries: there are 4 million pages. |
| `build` | It reads all pages of its ranges, and skips those of other units by their headers. | Chunks for each unit cost a copy of 2.6 bytes an edge. Without them, a build on another worker fetches up to three times its unit. |
| Answers | An id minus its index, which takes no bits between gaps. | No answer at all needs ids without any gap. |
| Arrays | Each phase lends its tasks reused arrays, through soft references. | |

## Each change by itself

| Change | Measured |
|---|---|
| The pages, the numbers, no `route`, and reused arrays | The table above. They were timed together, each by its own phase. |
| `index` by offset, and the short answers | Not timed alone. The answers were 0.26 bytes an edge at page level, by arithmetic. |
| A line that repeats all but the last 7 digits of the previous one is parsed from one word. Text is decompressed in place, and checked for NUL bytes without a branch. | The reader's fastest pass in two alternating runs: 40.5 and 43.0 ns to 35.1 and 31.1 with 10-digit ids. 31.4 and 32.3 to 31.6 and 29.5 with 7 digits. 36.1 and 36.6 to 33.5 and 33.8 with hashed ids. |

Together with [the placement](import-locality.md), the import on 32 machines took 35 s instead of 101, in one run each. Workers had also changed to G1.

**Small imports did not gain.** With 50 million edges on four one-core workers, the second import of new JVMs without their start-up caches took 3.38 and 3.33 s, against 2.86 and 3.51 before and 1.81 and 2.21 in 9d369297.
Those were alternating verified runs at a load of 50 to 70. In a profile of such a job, tasks had 25% of the cores and compilers 27%. Its fourth import took 2.4 s.

## Wrong guesses and failures

- **Streaming can only save memory.** A weighted vertex with 5.8 million distinct targets, which fitted in a worker of 512 MiB, then exhausted it: arrays that grow by half hold both copies.
  They now get their final size once a quarter of the edges are far.
- **Hashed edges as records of fixed width** need one scatter instead of two and an encoding. In two alternating runs, `parse` fell from 104 and 116 ns to 95 and 105, and the whole import went from 342 and 371 to 352 and 367. The parent of the commit "Remove the pages of fixed-width records" has it.
- **My test of a sorted input tested routing.** Its targets drifted away from their sources, so `auto` clustered it, as it had in the earlier test.

## What stands in the way

- **Hashed ids.** They took 309 ns of tasks in the same harness: `parse` 94 to 103, `sample` 62 to 78, the label phases 42 to 48, `move` 16 to 19, `collect` 37 to 47, and the rest 28 to 39.
  On four one-core workers, tasks had 47% of the cores, the event loop 15%, compilers 17% and collections 5%. Zeroing and copying arrays took 12% of the tasks' time, three scatters 9%, and digits 8%.
  Reused arrays in `sample` and `collect` are left to try. They cannot give the factor of 2.5.
- **Hashed ids on a network.** On 16 machines with 4 billion edges, a verified PageRank took 134 s, of which the import had 113, against 43 and 25 s in crawl order: 3.1 times, for a target of 2.
  The two exchanges of all edges took 29 and 27 s at 73 to 113 MiB/s, and the import sent 37 bytes an edge. Sending only the sampled edges before the clustering, and every edge once after it, would save one of them.
  The page-level size has not run with hashed ids.
- **The stored unit.** Packing its far sources, offsets and degrees would save 0.46 of 2.9 bytes, or about 2 s. Compressing near edges costs as much as sending them, by estimate.
