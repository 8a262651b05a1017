# Fault tests on real processes

The simulator replaces Ratis, Netty, TLS, HTTP, the client and the launcher, so it cannot find their bugs. `bin/check-promises` and the
tests in `io.stagger.testing.process` run all of them. Bugs A to C below were in those parts.

## Design

| Problem | Chosen | Rejected without a trial |
|---|---|---|
| Cut links | A network namespace for each node, and nftables on the router between them. It needs no root, and links use TLS as between machines. | A TCP proxy acknowledges what it drops, so no retransmission timer runs. On loopback, a packet does not name its sender. |
| One-way cut | Drop only packets with a payload. | Dropping acknowledgements too stops both directions. |
| Full disk | Fill a 512 MiB tmpfs until `ENOSPC`. | A file size limit leaves the reported free space unchanged. |
| Hit a phase that lasts 50 ms | A debugger breakpoint in `StageAttempt` | Polling is slower than the phase. Failpoints would put test code into the product. |
| Die after feeding five workers | The debugger discards the victim's sends to the others, and kills it once five receivers have each started a task after its message. | Suspending the victim between two sends also suspends the thread that flushes them. |
| Hangs | After each batch of faults, repair and all current jobs must finish. | With continuous faults, the next restart would end a hang. |
| History size | The recorder compares each output with the reference and keeps a digest and the distances. | Keeping thousands of outputs |
| Retention of 20 exported results | Many results stay unread until the final phase. A missing one is excused only after 20 later exports. | Excusing every missing result would void P1. |

## Runs of `bin/check-promises`

Three coordinators, six workers and four clients, on a shared 32-core machine. For seeds 1 to 8 its load average reached 260.

| Seed | Faults | Complete jobs | With reassignment | Results read | Intermediate rounds read | Violations |
|--:|--:|--:|--:|--:|--:|---|
| 1 | 3 | 201 | 56 | 276 | 117 | A, which ended the run |
| 1, with A fixed | 60 | 481 | 201 | 636 | 828 | B |
| 2 | 60 | 570 | 257 | 756 | 1,133 | C |
| 3 | 61 | 515 | 221 | 674 | 1,031 | C |
| 4 | 60 | 451 | 185 | 611 | 764 | None |
| 5 | 51 | 401 | 141 | 535 | 678 | C twice, D twice |
| 6 | 51 | 595 | 198 | 786 | 839 | C, D ten times |
| 7, `record` and `reread` | 0 | 4 | 2 | 14 | 7 | D eight times |
| 8, `record` and `reread` | 0 | 24 | 3 | 51 | 29 | None |
| 2, with A to D fixed; from here on, jobs on datasets use the grid | 61 | 922 | 309 | 1,198 | 1,044 | None |
| 3, likewise | 61 | 733 | 255 | 955 | 961 | None |
| 5, likewise | 51 | 505 | 177 | 656 | 734 | None |
| 11, commit 2a18fb4 | 80 | 983 | 348 | 1,286 | 1,179 | None |
| 12, commit 2a18fb4 | 80 | 873 | 317 | 1,118 | 1,065 | E: one read, reported twice |
| 13, commit 2a18fb4 | 81 | 1,187 | 410 | 1,533 | 1,309 | None |
| 14, commit 2a18fb4 | 81 | 1,005 | 371 | 1,300 | 1,202 | None |
| 12, commit 1fa2b0d | 38 | | | | | F, which ended the run |
| 21, commit 1fa2b0d | 45 | 700 | 226 | 916 | 655 | None |
| 22, commit 1fa2b0d | 47 | 641 | 220 | 837 | 637 | None |
| 23, commit 1fa2b0d | 23 | | | | | F, which ended the run |
| 23 and 31 to 35 together, commit b2a983c | 205 | 2,426 | | | | None |
| 12, commit b2a983c | 54 | | | | | G, which ended the run |
| 12, commit 7faa179, on two cores | 80 | 480 | 193 | 621 | 1,692 | None |
| 41, commit 7faa179, five coordinators, coordinator faults, three workers and clients; from here on, one client runs every algorithm | 98 | 576 | 157 | 782 | 359 | H 31 times; none with H fixed |
| 42, commit b07dc48, 10 workers | 40 | 333 | 116 | 431 | 764 | I |
| 43, commit 75de9fb, deleting the teleport file after acceptance | 47 | 577 | 203 | 753 | 741 | J 40 times |
| 44, commit cd58575, 9 workers | 60 | 539 | 220 | 705 | 1,289 | None |
| 45, commit 3227064, five coordinators, four workers with three threads | 50 | 506 | 178 | 651 | 751 | K |
| 46, commit b851df8, coordinator faults, five workers, three clients | 60 | 461 | 125 | 643 | 297 | None |
| 47, commit 43a2296, seven workers with two threads | 45 | 688 | 211 | 901 | 874 | None |
| 51 to 53 together, commit 3669d20, stopped | 90 | 455 | 209 | 456 | 866 | None before the stop |
| 61 to 63 together, commit bdb236f, stopped | 41 | 197 | 92 | 200 | 335 | None before the stop |
| 71, commit fceffb7 | 56 | 417 | 168 | 557 | 1,035 | None |
| 72, commit fceffb7, four workers with two threads, four clients | 62 | 380 | 158 | 497 | 781 | None |
| 73, commit fceffb7, like seed 41 | 87 | 313 | 109 | 424 | 343 | None |
| 74, commit fceffb7, 34 workers so that exports use relays, four clients | 5 | 19 | 7 | 36 | 54 | None |
| 650 and 652 to 655 together, commits before 12f8ae8; from 652 on, with user jars and Parquet | 93 | 811 | 347 | 1,148 | 1,401 | None |
| 700, commit 12f8ae8, S3 | 71 | 558 | 292 | 724 | 1,627 | None |
| 701, commit 12f8ae8, S3, four workers with two threads, stopped | 7 | | | | | L |
| 701, with L fixed | 70 | 656 | 295 | 864 | 1,054 | None |
| 702, commit 12f8ae8, five coordinators, coordinator faults, three workers | 91 | 431 | 156 | 568 | 382 | M |
| 702 to 704 together, commit b997735, stopped | 143 | | | | | No hang or exit; the histories were not checked |
| 702, commit 8f9121b, with `--faults 41` instead of 60, which includes the restart before M | 65 | 322 | 107 | 426 | 251 | None |
| 705 and 712 together, commit 8f9121b, like seed 700 | 46 | 466 | 268 | 627 | 981 | None |
| 706 and 713 together, commit 8f9121b, like seed 701 | 45 | 415 | 169 | 570 | 604 | None |
| 707, commit 8f9121b, four workers with three threads | 31 | 167 | 76 | 229 | 227 | None |
| 708 and 714 together, commit 8f9121b, coordinator faults on three and five coordinators | 67 | 323 | 123 | 471 | 256 | None |
| 800 and 801 together, commit 2a77784 | 96 | 912 | 294 | 1,211 | 817 | None |
| 802, commit dea7579; from here on, with S3 outages, string ids, points in Parquet and small splits | 30 | 259 | 137 | 338 | 713 | N twice |
| 806, commit f4c63a0, patched to run only S3 clients and S3 outages, and to excuse N | 40 | 169 | 72 | 227 | 306 | O: one read, reported twice |
| 802 and 806 together, commit 9f19a8a, without that excuse | 70 | 401 | 183 | 534 | 816 | None |
| 803, 807, 812 to 814, 816, 817 and 824 together, commits up to e7301c0; from 814 on, with panel bounds | 247 | 1,780 | 861 | 2,396 | 5,101 | None |
| 850 to 852 together, commit 96bd413, stopped | 55 | | | | | No hang or exit; the histories were not checked |
| 872, 875, 876, 878 and 879 together, commit 659e1e2, one host | 111 | 1,403 | 586 | 1,817 | 2,011 | None |
| 877, commit 659e1e2, one host, four workers with three threads | 16 | 327 | 135 | 442 | 494 | R |
| 853 to 855 together, commit 659e1e2, stopped | 106 | | | | | No hang or exit; the histories were not checked |
| 877, 880 to 884 and 889 together, commit 3e719f1 | 220 | 1,743 | 807 | 2,282 | 3,011 | None |
| 887 and 888 together, commit 3e719f1, stopped | 44 | | | | | No hang or exit; the histories were not checked |
| 890 to 893 together, commit 6f9dbbb; three of them with coordinator faults | 205 | 1,361 | 546 | 1,773 | 1,772 | None |
| 895 to 898 together, commit b9482cc, likewise | 100 | 773 | 349 | 1,026 | 949 | None |

Seeds 51 to 73 ran three at a time on six cores. The stopped ones gave way to a newer commit, so they lack the final phase, and their
unread results and running jobs are unchecked. Pruning was on in every run; the history does not record how much it skipped.

From seed 650 on, cluster directories were on a tmpfs, where a sync takes no time. Seed 651 recorded no fault, because its S3 server
had no anonymous identity yet. Nor did seeds 870, 871, 873 and 874, on other virtual machines: no node in a network namespace reached
another there. The cause was not found, so those machines ran only with `STAGGER_SKIP_NAMESPACES=1`.

The first start of seed 8 recorded nothing: its client was a newer build than the cluster, which rejected it. Nor did that of seed 41, whose
recorder did not pass `weighted` to an import.

| | Symptom | Cause |
|---|---|---|
| A | After an election, one client found no leader for 120 s, while another with open connections kept working. | The JDK's HTTPS server makes a reverse DNS lookup before each handshake, and the test network has no name server. Reverse lookups are now off. The first guess, stalled repair, was wrong. |
| B | A worker was reported as exited 1 ms after its start. | `/proc/PID/cmdline` did not show the arguments just after 30 of 200 starts through `setsid`. The launcher could then start a node twice. |
| C | A refusal took 12.2 s, against a limit of 10 s. | Each of four upload threads repeated the 3 s admission probe in turn. |
| D | The recorder could not check an intermediate round of seeded k-means. | A recorder bug: it read the initial centroids from the round, but only a final result has them. It now takes them from a fault-free job. |
| E | A result expired 7 exports after its second export, not 20. | Retention deleted it while that export was in flight, 20 exports after its first. The export finished from its pinned blocks. Retention now skips a result that is being exported (1fa2b0d); its simulator test fails without the fix. |
| F | After the leader was lost, the cluster had no working leader for six minutes. | An earlier fault had damaged a snapshot's checksum file. Ratis logs that and reports no snapshot, so the member ran without its state and later won the election. It now counts as a corrupt disk (b2a983c). |
| G | A follower rejected every append, so nothing committed once another coordinator lost its disk. | Ratis wrote an append of term 16 after appends of term 17. The same race can lose acknowledged entries; see [raft-recovery.md](raft-recovery.md#concurrent-requests-on-a-follower). |
| H | The final read of each cancelled job counted as a lost job. | A checker bug in the new cancellation rule (9032293). A missing result is now excused only after a response showed `CANCELLED`. |
| I | A job was accepted within 0.5 s of the pause of 9 of 10 workers, at a load average near 100. | A harness bug (ca08553), inferred and not reproduced: admission counts only answers to a fresh probe, and `kill -STOP` returns before the threads stop. A pause now waits until they have. |
| J | An accepted job with `--teleport` failed, and a retry replaced it with a second job. | Acceptance did not wait for the join stage (9edd471). Real machines showed it first, because local workers see every file. |
| K | An export on the workers was refused while three of four workers were down. The result was read later. | The client exited with code 3, "certainly not accepted", for a complete job. It now waits out the shortage. The first guess was a checker bug, since that export is a job; review rejected the exemption (43a2296). |
| L | A job on S3 failed every retry with status 500. | A harness bug: two concurrent SeaweedFS servers shared Unix sockets in `/tmp`, so one created its volumes in the other. Each now has its own `/tmp`. |
| M | A follower exited 2 s after it had caught up, with `lastWrittenIndex == 6307` at entry 6309. | Ratis moves its log writer back to the index of an installed snapshot, even if the log is longer. The follower now commits the matching entries, so Ratis skips the snapshot (b997735). The log level hid the installation itself; `PeerRequestFilterTest` gives the same exception without the fix. Truncating the log was rejected, because it could drop acknowledged entries. |
| N | Half a second of connection resets to S3 failed an import or an export, mostly as bad input. | The SDK's default is three attempts within a second. Requests now retry for at least 31 s (9f19a8a). The first plan was to excuse errors during an outage, since input files must stay readable. That rule was never committed, because P4 says that a cut only delays. |
| O | A result expired although its only export had failed. | The cluster counted an export before the client had published it. The client now confirms the publication (c5a07a6). A code review found the same bug. |
| R | A result had expired 10 exports after its second export. Both exports were published. | The fix of O brought back E: the end of the second export's job applied retention before the client's confirmation (3e719f1). A second export with `--round latest` can still expire in this way. |

A model that had not written them reviewed the corrections of D, H and I, and found each as strict as before. For D, a seeded round must
now descend from the fault-free job's initial centroids. Those must be input points, and are part of the digest that all final results share.
Another model also reviewed the added workloads and faults of c2fafa7 and 38213e4, which change no rule.

## Which paths the runs reach

| Path | Evidence |
|---|---|
| Reassignment | At 8f9121b, 528 k-means and 186 PageRank jobs reported it; 778 and 777 completed. Workers logged 349 reassignments for speed in graph jobs. |
| Pruning, and moved caches | Flight Recorder's method timing on one worker for 15 s: 1,645 calls of `updateLabels`, 1,081 of `flagUnconfirmedRows` and 156 of `restoreCache` |
| Pushes, graph handovers, handovers of unread points, export relays | JaCoCo on the simulator's straggler seeds, up to 12f8ae8: every line of `ReplicaPusher`, `LoadBalancer`, `UnreadSlices` and `ExportCollector` ran. |
| Pushes within a host, and handovers of unread points | JaCoCo on the workers of the [large jobs](#large-jobs-on-one-host), at dea7579: every line of both classes ran. |
| Panel bounds | JaCoCo on 20 simulator seeds: 60 of the 65 lines of `PanelBounds`. Method timing on one worker of seed 814 for 15 s: 87 searches and 11 encodings for a move. |
| S3 | 32 complete jobs at 8f9121b. Seeds 652 to 654 passed although no worker touched S3: the bucket was outside the allowed roots, so the client uploaded and downloaded. Only the node logs showed that. |

## Fuzzing the replicated log

Bugs F and G were in the coordinators, but `bin/check-promises` takes a snapshot only about every 20 s. `RaftFuzzTest` runs the members in
one process, with a snapshot every 16 entries and a fault about every second. The runs below used its prototype, with a 150 ms election
timeout, so their seeds do not carry over. [raft-recovery.md](raft-recovery.md) has the causes and fixes.

| Commit | Runs | Faults | Outcome |
|---|--:|--:|---|
| 7faa179 | 11 | 707 | Passed. In two, a join ended only when the load paused. |
| 7faa179 | 2 | 23 | A join was blocked for 60 s under load. A restart in one process probably caused the first joiner to vanish; real processes need a second disk loss. |
| 7faa179 | 1 | 13 | No leader was elected again, after a truncated segment. |
| 7faa179 | 1 | 62 | A joining member exited. |
| 7faa179 | 1 | 2 | A member with one flipped bit in its member list exited after 54 s. |
| b07dc48 | 2 | 268 | Passed, with the seeds of the third and fourth row. |
| cd58575 | 2 | 217 | Passed, one with the seed of the fifth row. |
| b997735 | 1 | 2 | Seed 700, on saturated cores: the leader applied only 19 entries in 80 s, while its followers applied 2,855. |
| 8f9121b | 2 | 407 | Passed, with seed 700 on the same cores under a similar load, and seed 701. |
| dea7579 | 1 | 45 | Seed 804: a closed member was still installing a snapshot. Closing now waits for the running request (2c1fb6d). |
| 2c1fb6d | 2 | 412 | Passed, with seed 804 and, with reads added, seed 809. |
| 38213e4 | 1 | 39 | Seed 818, five members: one never joined. The recovery thread of its closed predecessor had renamed the same `identity.tmp`. A closed data directory now rejects writes (96bd413). |
| 96bd413, 659e1e2 | 2 | 388 | Passed, with seeds 818 and 856. |
| 3e719f1 | 1 | 198 | Passed, with seed 885. |
| 3e719f1 | 1 | 83 | Seed 886, five members: a joining member stopped itself. Inferred from its disk and Ratis's source: its election timer expired before it had a configuration that names it. The timer now starts with that configuration (6f9dbbb). |
| 6f9dbbb | 2 | 365 | Passed, with seeds 886 and 894, at a lower load. |
| b9482cc | 2 | 187 | Passed, with seeds 900 and 901. |

The failures of seeds 804 and 818 need a restart within one process. For seed 818, a blocked request was one of the guesses. A copy
that logged terminations and injected only empty disks and cuts showed the exception once in about 1,000 faults.

The test's reads do not reach a deposed leader: with the confirmation of leadership removed, seed 810 still passed. A cut blocks only one
member's port, so a leader keeps its outgoing connections. `RatisLogTest` has the directed case.

From b997735 on, the rows ran `RaftFuzzTest` itself. The first guess for the stall of seed 700 was a deadlock at the first snapshot. In fact Ratis's
`submitClientRequestAsync` waits for its client thread, so each append blocked the event loop, and each applied entry needs a turn of that loop.
The loop managed 44 appends a second against up to 83 proposed, so its queue kept growing. Thread dumps of a second run showed both waits.
A dedicated thread now submits the requests (8f9121b).

The worst bug was found by reading Ratis, not by any random run: an installed snapshot left stale entries in the log. A directed test
replaced committed entries in the one trial of four in which the affected member led (75de9fb), and in none of three such trials after 1cd5725.

## Runs on real machines

Commit 4f80adf on five machines with 10 workers: 12 pauses and partitions, then power loss on all machines. Two recorders, with seeds 101 and
102, ran at once. Together they saw 437 complete jobs, 566 results and 706 intermediate rounds.

Checked separately, the histories had 41 and 9 violations of `P1_RESULT_IS_READABLE`, because each lacked the other's exports. The merged
history has none. All 274 missing results had been exported, each before at least 20 exports of other jobs. 133 results were first read in
the final phase, and were correct. The merge reports 104 violations of `P2_KMEANS_IS_REPRODUCIBLE`, a rule that does not apply across seeds,
whose points differ; the separate histories have none.

Commit 2a18fb4 on five machines with 10 workers, seed 203, five clients, 7 minutes: 167 complete jobs, 234 results, 441 intermediate rounds
and no violation. The faults were four partitions (one one-way, one total), a pause, power loss twice on one machine and three times on all,
and the destruction of a coordinator's machine. Rotating stragglers ran until the first power loss on all machines. The power loss nearest
to a `COMPLETE` came about 1.5 s after it.

Commit 1fa2b0d, likewise, seed 304, 3 minutes: 187 complete jobs, 258 results, 420 intermediate rounds and no violation. The faults were
two partitions, power loss twice on all machines, and the destruction of a coordinator's machine.

Commit 6acba43, likewise, seed 405, 3 minutes: 129 complete jobs, 180 results, 336 intermediate rounds and 6 violations, all from J. The faults
were a partition, a pause, power loss twice on all machines, and the destruction of a coordinator's machine, with rotating stragglers throughout.

The next two runs had rotating stragglers, three partitions (one one-way, one total), a pause, and the destruction of a worker's and then
of a coordinator's machine. Neither had a violation. The machines had no shared directory, so the client downloaded every output.

| Seed | Commit | Workers | Power losses on all machines | Least time from a `COMPLETE` to one | Complete jobs | With reassignment | Results | Intermediate rounds |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 506 | 3669d20 | 10 | 3 | 0.1 to 0.8 s | 246 | 98 | 329 | 590 |
| 607 | fceffb7 | 35 | 2 | 2.0 to 2.7 s | 113 | 34 | 161 | 408 |

The next three runs had 10 workers with one or two threads, and machine-local shards as the input files of PageRank and k-means. Each had
rotating stragglers, three pauses, three partitions (one one-way, one total), and power loss twice on one machine and twice on all. Then came
the large jobs below, the destruction of a coordinator's machine, and a second final phase. None had a violation.

| Seed | Commit | Complete jobs | With reassignment | Results | Intermediate rounds | Pushes before the power loss |
|--:|---|--:|--:|--:|--:|--:|
| 710 | 12f8ae8 | 106 | 63 | 176 | 440 | 90 |
| 711 | b997735 | 92 | 53 | 151 | 322 | 60 |
| 720 | 8f9121b | 94 | 53 | 166 | 441 | 74 |

The recorder's rounds are too short for pushes, so two k-means jobs on 3 million points ran with persistent stragglers. One had cross-host pushes,
and a machine lost power before its acceptance. All machines lost power just after the other's acceptance, and its input was then moved away.
Both gave the same bytes as a fault-free barrier job without pruning.

At 8440ba1, `--output-on-workers --overwrite` waited for a machine that was down for 16 s. All five machines then had the new output alone.

Seed 860 ran three times with one fault plan: 10 workers, rotating stragglers, three pauses, three partitions, power loss twice on one machine
and twice on all, and the replacement of a destroyed worker's machine. Then PageRank on 30 million edges and k-means on 2 million points with
k = 2,000 were submitted. All machines lost power just after the acceptance, the inputs were deleted, and a coordinator's machine was
destroyed while both jobs ran.

| Commit | Complete jobs | With reassignment | Results | Intermediate rounds | Large jobs, against barrier jobs without pruning |
|---|--:|--:|--:|--:|---|
| 96bd413 | 89 | 60 | 146 | 442 | PageRank matched. **k-means failed** with an `ArrayIndexOutOfBoundsException`. |
| 659e1e2 | 99 | 64 | 159 | 472 | Both matched. |
| 3e719f1 | 83 | 55 | 137 | 407 | Both matched. |
| 6f9dbbb, seed 861 | 61 | 29 | 120 | 299 | Both matched. PageRank completed before the last fault. |

Seed 861 had a shorter plan of 10 faults. It replaced a coordinator's machine instead of a worker's, and then destroyed the leader's.

The row search and the panel search of a thread shared one array of selected rows, past whose count the scorer reads. After a panel search it
held centroid indexes, which can exceed a tile's 512 rows. So the failure needs k above 512, a full tile, and a slice that is taken over in the
first round with panel bounds. No other workload had the first two, and a larger dimension count did not make the simulator reach it.
A kill in round 2 failed three of three local jobs, and none of three with separate arrays (659e1e2).

The first run also reported three results as expired after 17, 18 and 19 exports. Three large results had been exported outside the history,
which gives the documented 20. The later runs export them after the last final phase; another model found that as strict.

## Large jobs on one host

A script ran k-means on 2 million points and PageRank on 30 million edges, on six workers with stragglers. Just after a worker logged a push
or a reassignment, it killed or paused a worker. At three commits up to 5fb2b12, all 30 jobs, with 28 faults, matched a barrier job without pruning.

## Runs of the real-process tests

| Run | Outcome |
|---|---|
| First | 48 of 50 passed. Both failures were test bugs: an option that `stagger worker` does not have, and the debugger reporting its own kill as an error. |
| Second, not as root | 50 of 50 passed. |
| Third, not as root, without a job that only loaded classes before each case | 47 passed and none failed before the run was stopped to free the machine. |
| Fourth, on two cores that other processes also used | 50 of 50 passed, in 10 min 22 s. |
| Fifth, likewise, with k = 32 instead of 256, and without C2 in coordinators and the test JVM | 50 of 50 passed, in 7 min 52 s. The target is 7 min. The two changes were not timed separately. |
| Sixth, commit e0c2657 | 50 of 50 passed. |
| Commit 3e719f1, on two cores | `OutageTest` failed. A replacement coordinator reported `UP` during the joint configuration, and the loss of the leader's disk then left no leader. It now reports `UP` once the join has ended (b9482cc). |

## `PartialPublishTest` under overload

At 8f9121b, with a load average above 100 on 32 vCPUs, both cases timed out before their kill. The unchanged test passed four of four runs on
the idle machine, which explained nothing. The first guess was that reassignment had emptied member 0, which the debugger slows.

At 2a77784, on two shared cores at a load average of 60 to 80, four of eight PageRank jobs missed the kill within a minute:

| The harness's counters | The job |
|---|---|
| The import restarted without five silent workers, which left three members. | Completed |
| Member 0 sent no payload. | Completed |
| It sent two payloads in 60 s. The inferred cause is the breakpoint at each delivery: inner members of the tree then handle heartbeats more slowly than their children send them. | Completed once member 0 was killed |
| It sent 6, 5, 3, 6 and 6 payloads to members 1 to 5, while the harness discarded those to 6 and 7. So there was neither a kill nor progress. | Likewise |

The last two kept every promise, so the harness hung and the product did not. In the original failure, the stale trigger then killed one
worker and left another suspended during the k-means case.

Commit d0fabae replaces the harness. It reads receipts from the link's counter instead of a breakpoint, kills member 0 after 10 s of discarded
sends, and always cancels the trigger. A job that does not reach a partial publish is fully checked but does not count, and the case fails
after four such jobs. On the same cores at a load average of 41 to 78, 16 of 16 cases passed, with one uncounted job.

A model that had not written the change found it as strict. Each send is one ordered message of the link, so the kill condition is the same.
The time limits are unchanged, and a job is repeated only after a missed precondition, never after a failed check.

## Review of the simulator's corruption rule

Commit 98a510c made `CommittedBlocksAreSyncedInTwoDomains` exempt the one file that a fault corrupted, instead of every file synced at that
time. That is stricter about wrongful deletion of the other files. It was weaker in one case: a corrupted file that was never synced counted
as a copy. The file is now exempt only once it has been seen synced.

## The last runs before the release

No check of commits b9482cc and 6f9dbbb found a violation. They differ only in when a replacement coordinator reports `UP`.
Only the earlier one, 6f9dbbb, ran on real machines. The local runs shared 16 saturated vCPUs, with cluster directories on a tmpfs.

| Check | Commit | Seeds | Faults | Complete jobs |
|---|---|---|--:|--:|
| `bin/check-promises --s3` | b9482cc | 895 | 16 | 216 |
| `bin/check-promises --coordinator-faults` | b9482cc | 896 to 898 | 84 | 557 |
| `bin/simulate` | b9482cc | 5,040,000 to 5,041,699 | 11,034 | |
| `RaftFuzzTest` | b9482cc | 900, 901 | 187 | |
| `bin/check-promises --s3` | 6f9dbbb | 890 | 30 | 225 |
| `bin/check-promises --coordinator-faults` | 6f9dbbb | 891 to 893 | 175 | 1,136 |
| `record` on five machines with input shards: partitions, pauses, power loss and two destroyed machines | 6f9dbbb | 861 | 10 | 61 |
| `bin/simulate` | 6f9dbbb | 5,030,000 to 5,033,999 | 33,784 | |
| `RaftFuzzTest` | 6f9dbbb | 886, 894 | 365 | |

## Memory pressure, local shards and the shared runtime

The checker's jobs were tiny and read one shared file system, so it had missed an OutOfMemoryError after a fault, a stuck queue and lost shards. It now has `--large`, which finds the admitted size from the cluster's own refusals and so knows no memory formula, and a mount namespace for each worker. The simulator takes a machine count.

| Run | Finding | Fix |
|---|---|---|
| Seed 902, ab242fd | k-means labels in the wrong row order when a shard is on two machines. The release has this bug. | e6631c1; see [lost shards](lost-shards.md) |
| Seeds 902, 905 and 912 | An import of a uniform graph above the admitted size ran out of memory instead of being refused, and once halted a worker. | 7153760 counts distinct ids, and 11fa0ee skips clustering that does not fit. |
| `OutageTest`, 1 of 3 runs | k-means was accepted only with the heartbeat that reported its model, up to 500 ms late, so an outage before that refused it. The test took the job for accepted without checking. With the fix reverted, 5 of 8 repetitions ended `FAILED` with `accepted=false` and `REFUSED`, so no promise was broken. | 65e0650 reports at once. With it, 8 of 8 passed. The test now asserts the acceptance. |
| Seeds 903 and 909 | The checker could not parse an intermediate round with `--id-column`. | The checker |
| Seeds 904 and 908 | Jobs on shards failed with `DATA_LOST` while a drained machine was removed. That is the specified outcome. | 5de9175 allows it only for an unaccepted job on shards during that fault. Seed 904 then passed. |
| `PartialPublishTest` | It never reached its kill. It needed worker 0 to feed five workers and not two others, but in the grid that worker has four peers. | 1b63f8a feeds three and not the fourth, with the same ordinals and time limits. |

A first replacement for that test chose the fed workers by arrival. It counted a worker's messages to itself, and a lost partial sum stopped every other worker before its next task. A model that had not written them accepted 5de9175 and 1b63f8a.

The rewritten fixed-point and exact-round runtimes broke no promise in any run. The simulator still catches all four planted bugs.

No check of fabd9e75 or c4526f23 found a violation: 132 faults and 1,503 complete jobs with seeds 920 to 928, 930 and 931, and 4,008 simulator seeds.

## Long jobs, and power loss under nearly full jobs

The large jobs were meant to run for tens of seconds, but nothing reported their duration. The report now does, from the first submission until
completion. On one loaded machine, with four workers and about two cores a run:

| Workload | Seed | Commit | Worker MiB | Faults | Seconds of the large jobs |
|---|--:|---|--:|--:|---|
| Uniform, web, hashed and sparse | 1120 to 1122, 1124 | 057fea62 | 300 | 25 | 3 to 23, which is too short |
| Uniform | 1140 | 0af97256 | 600 | 6 | 55, 31, 18, 35, 32, 11 |
| Hashed | 1141 | 0af97256 | 600 | 6 | 30, 26, 24, 68, 16 |
| Sparse | 1161 | 26cc1199 | 600 | 6 | 115, 14, 9, 64, 10, 6 |
| k-means | 1123 | 0af97256 | 300 | 6 | 44, 77, 42, 16, 36, 20, 19 |

None had a violation. Seed 1123 first timed out at 057fea62: its job had completed after 34 s, but the client was still computing the reference
after 120 s. Commit 0af97256 computes it before the first fault, with the same limits, workload and comparisons.

On separate machines, three clusters shared seven one-core machines, and each had a machine for its recorder. The faults were a straggler, a pause,
a two-way and a one-way cut, power loss twice on one machine, and once on all. Each cell is the seed, the complete jobs, and the large jobs' seconds.

| Commit | Small jobs, with shards | Large graph | Large k-means |
|---|---|---|---|
| b9741299 | 1100: 105 | The faults began during its set-up. | 1102: **[the import ran out of memory](out-of-memory.md#uploaded-points)** |
| 057fea62 | 1110: 110 | 1111, uniform, 72% of the admitted size: 19; 36 to 184 s | 1112: the recorder exceeded its machine's memory. |
| 0cb8b487 | 1150: 84 | 1151, hashed, 88%: 21; 14 to 252 s | 1152, 88%: 6; 62 and 220 s |

The six histories with job counts had no violation. The job of 252 s spent the whole fault period repeating its upload, so no fault of seed 1151
hit a large iteration. `record --large` therefore now runs its large jobs on a stored dataset.

## The independent check of 8923a05b

A model that had written none of the code ran each seed once. No history had a violation. Each one-machine run had three or four cores.

| Arguments of `bin/check-promises` | Seed | Faults | Complete jobs | Share of the admitted size | Seconds of the large jobs |
|---|--:|--:|--:|--:|---|
| `record` on seven machines | 1350 | 7 | 69 | | |
| `record --large LARGE_HASHED` | 1351 | 7 | 30 | 93% | 24, 12, 42, 7, 8, 115, 40, 23, 11, 9, 9, 8 |
| `record --large LARGE_KMEANS` | 1352 | 4 | 8 | 77% | 73, 81, 52 |
| `--faults 20` | 1301 | 20 | 242 | | |
| `--faults 12 --workers 4 --worker-threads 2 --s3` | 1302 | 12 | 171 | | |
| `--faults 20 --workers 3 --coordinators 5 --coordinator-faults` | 1303 | 30 | 300 | | |
| `--faults 6 --workers 4 --large LARGE_UNIFORM` | 1304 | 6 | 57 | 91% | 36, 7, 21, 10 |
| The same with `LARGE_SPARSE` | 1305 | 6 | 89 | 83% | 10, 16, 12, 9, 35, 8 |
| The same with `LARGE_HASHED` | 1306 | 6 | 17 | 94% | 7, 9, 15, 6 |
| The same with `LARGE_WEB` | 1307 | 6 | 34 | 72% | 8, 11, 6, 5, 4, 6, 11, 5 |
| The same with `LARGE_KMEANS --worker-mib 300` | 1308 | 7 | 20 | 84% | 21, 27, 17, 20, 17, 22, 14 |

The separate machines had the seven faults of the previous section. The clients of seed 1352 started after the first three, and so ran under both
cuts, the power loss on all machines, and the last one on a single machine. The large jobs of seeds 1306 and 1307 are again shorter than intended.

**`bin/simulate 7000000 1000` failed on seed 7,000,711.** The other 999 seeds passed, with 8,422 faults. That seed's `bfs` input starts with the edge
`0 1` twice, and the import refuses it as a possible pandas header. The refusal needs no fault, and the release's `verify` reads the same file.
It is intended, since a header above that edge has the same bytes. Commit fb2dccf9 therefore passes `header=false` in that workload, and all 1,000 seeds
then pass, with 8,442 faults. A model that had not written the change accepted it: inputs, limits and assertions are the same, and the PageRank workload
still uses header detection.

The checker has no rule or workload for these statements of the [guarantees](../docs/guarantees.md):

| Promise | Not checked in a history |
|---|---|
| P1 | Two synced copies at the time of completion, which it infers from reads after faults. The error that names a lost block. |
| P2 | `--rounds` and `--overwrite`. Seeding is compared with a fault-free job, not with an independent reference. |
| P4 | Waiting for memory, the deletion of an accepted job's input other than its teleport file, S3 outages of 16 to 30 s, and the reuse of a deleted job's key |
| P5 | Refusal for lack of disk, the numbers in a refusal, that bad input leaves nothing, and the exit codes, since it calls the Java client |

## Not covered

- The destruction of a machine in a recorded history since 6f9dbbb, and `RaftFuzzTest` since b9482cc.
- Overflow of the 256 MiB send queue: these workloads send a few megabytes.
- More than 300 simulated or 35 real workers. Since 8f9121b, only the simulator has had more than 10, and so export relays.
- Amazon S3, error responses such as 503, a crash of the S3 server, and outages above 16 s.
- Random faults at k above 273 or with full tiles. Only the few large jobs above have the nightly's shape.
- In recorded histories: `stagger run`, `--warm-start`, `--rounds`, deadlines, deletions, and imports of stored datasets.
- Reads from a deposed leader, and staging directories that an export leaves. Only directed tests check them.
- User algorithms with logic of their own: the jar delegates to PageRank and k-means.
- Loss of unsynced writes, which only the simulator and real machines inject.
