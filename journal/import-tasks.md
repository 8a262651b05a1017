# Import as retryable tasks

## Problem

The import was a sequence of collective operations among all threads. Every exchange waited for the slowest worker, all edges were on
the heap, and any death restarted it. With one of 7 workers replaced every 5 s, it never ended. At page level, 250 machines lose one every 40 s.
The parent of 84e6da58 has that design, which `graph-import*.md` describe. `import-phases.md` has the task bodies; this entry has their runtime.

## Decisions

| Subject | Decision | Rejected |
|---|---|---|
| Outputs | They stay where they were written, and lost ones are recomputed. | Replicated blocks: a hashed import writes 60 bytes an edge, and a copy costs 10 ns a byte, more than the whole import may. |
| Transfer | The reader pulls a batch of tasks' inputs with one request to each holder. | A request for each task: 100 tasks x 250 holders a worker and phase. A push needs the sender's copy anyway. Grid relays double the bytes. |
| Scheduler | One worker, without state of its own. Any worker may start a higher term, since two schedulers give the same bytes. | The leader: it would get a message for each task, and would have to know the phases. Stealing among peers does not know what a death has lost. |
| Plan | A chain of phases that every worker derives from the reduced summaries, so a joiner needs only the listing and those results. | A fixed graph of tasks: the counts and the clustering depend on the data. |
| Spill | The heap up to a quarter of the memory, then buffered writes to an unlinked file. | Direct I/O blocks a compute thread at the disk's speed. Named files need a clean-up after a crash. |
| Hand-over | One final commit of durable blocks. | An early layout, as before: lost units would have to be rebuilt under the same block ids while iteration runs. The price is about 0.1 s on 80,000 edges. |
| Warm start | Always a join stage. | Values in the job cache: a task that ran elsewhere loses them, and iteration needs a second source. The cost of the join was not measured. |
| Notice | The worker gets no task, and serves its outputs to the end. Two phases later, most are consumed. | Leaving at once, which costs as much as a death. |

## What each mechanism gains

Simulated time: 24 workers, 8 all-to-all phases, tasks of 100 ms, and a network without a cost for bytes. Ratios to the run without a fault:

| Tasks a thread and phase | Two workers 3x slow (ideal 1.06) | A death at the end (ideal 1.04) | The scheduler's death at the end |
|--:|--:|--:|--:|
| 2 | 1.52 | 1.49 | 1.49 |
| 8 | 1.14 | 1.13 | 1.13 |
| 32 | 1.08 | 1.06 | 1.06 |

So the task size decides: a death costs at least one task of each phase, in sequence. These runs precede the measured move costs below.
800 simulated workers ran three phases with 3,400 messages each, acknowledgements included, and survived the scheduler's death.

**Copies after the second loss.** With recomputation alone, the case of a death every 5 s (60 million hashed edges, 4 busy cores) did not end in 90 s: each
death's chain of 16 phases took about the whole interval. With a second holder for live outputs, and smaller tasks in the same build, the import took 28 and 36 s. In the simulator, 30 phases under a death each second end only with the copies. The rule counts losses and has no rate,
because an import that has met two is long enough for copies to pay. Losses after a notice, and a burst within 2 s, do not count.

**Spilling** everything instead of keeping it on the heap took 397 and 407 core-ns an edge against 383 and 389, on 100 million hashed edges that fit in the page cache.

**Move costs.** On 50 separate one-core machines, where a MB costs 10 ms and a message 0.4 ms, `route` took 1.6 s although the median worker was busy for 0.15 s.
Its tasks moved off slow workers, which then spent longer sending the input than they would have computing. In the short phases, idle workers repeated tasks that only waited for their
fetch: a worker sent about 200 messages a phase where 106 suffice. Both costs are now measured and counted, and reports are batched. That change was not measured there by itself.

## Measurements

Four one-core workers with 3 GiB, on a 32-core machine whose load was 57 to 85. 100 million hashed edges as text, the second import of each cluster, three alternating runs at 4b38f8d0:

| | Seconds | Ratio | Ideal for 4 workers |
|---|---|---|--:|
| Release 9d369297 | 9.1, 9.9, 9.3 | | |
| Tasks | 14.1, 10.7, 14.0 | 1.56, 1.08, 1.50 | |
| One worker 3x slow, drawn every 5 s | 19.1, 14.3, 20.6 | 1.35, 1.34, 1.47 | 1.2 |
| One worker killed at 90% | 19.8, 15.9, 18.0 | 1.41, 1.49, 1.28 | 1.33 |

**In memory, the new import is slower than the old one.** Its best run took 392 core-ns an edge against 305 to 344: 271 in tasks, 31 in the event loop and 23 in garbage collection.
These runs precede 97b6d2b6, which removes `route` for such ids. The import sends about 40 bytes an edge where the old one sent 25. New JVMs also compile for 170 to 200 ns an edge instead of 90 to 100.

An eighth of `page-32`, 500 million edges on the same workers, in new JVMs, verified, one run each: 25.7 s in crawl order (205 core-ns an edge), and 143 s with hashed ids, at a load of
about 70. The hashed run spilled about 18 GB.

Three workers of 512 MiB imported, ranked and verified 100 million edges with hashed ids, and 97 million with URLs and in crawl order: at least 64.7 million a GiB.
Their anonymous memory peaked at 1,505 to 1,661 MiB during the imports.

## Wrong guesses

- **Recomputation is enough.** It bounds the work of a death, but not its latency, and the work grows with the import's age.
- **A task's time is proportional to its input.** Small tasks then looked slow, and were repeated. A task is now expected to take at least the mean.
- **Moving an unstarted task is always a gain.** It is on loopback.

## Open

- A page-level worker spills about 15 GB of hashed pieces, and serves about 700,000 reads of a few kB in each all-to-all phase. If they miss the page cache, the disk's operations a second decide. Merging a worker's outputs by partition would make the reads sequential. Not measured.
- Each all-to-all phase costs a worker two messages for each other worker. Many workers with small shares [now relay them](import-relays.md).
- The scheduler sends each result to each worker itself.
- The memory of an import is reserved, but its temporary disk space is not: a graph whose pieces do not fit is refused only when the disks are full.
