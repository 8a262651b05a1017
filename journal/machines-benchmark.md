# One command for separate machines

## Problem

Runs on real machines took five manual steps. Most series therefore had one run a figure, several were never verified, and the headline used warm JVMs
and eight workers a machine (`real-machines.md`).

## Options

| Option | Verdict |
|---|---|
| A driver with remote shells | It needs credentials on every machine, and a round of connections for each step. |
| Steps at fixed clock times | It needs no communication, but each slot must fit the slowest build, so most of the machines' time would be idle. |
| **The same plan on every machine, with a barrier between steps** (9c12813) | One idle connection a machine. Nothing but step ends and digests crosses it. |

Only the last was built.

## Choices

- Digests are taken after a night, not between its jobs. A pause would hide the first job's background replication from the second.
- References run after a cluster's nights, so that they warm no JVM before them. At first there was one, at the end of the plan. Three of 230 machines
  were then lost in 15 minutes, and a lost shard changes the answer, so each set of machines got its own. The next section replaces that.
- The benchmark's own JVM shares the worker's core. It runs with C1 alone, and during a job it only sends the straggler signals.
- CPU time is reported by thread. That column showed the compilers' and the collector's share of a first night (`warm-up.md`).

The first digest read only integer ids, and a graph of URLs ended the plan on every machine. It now hashes text ids.

## A plan that outlives its machines

Five of 312 rented machines vanished in one day. At the rate above, 800 machines lose one every 90 s, which is about one a night. One loss used to end a series:
later jobs waited for the lost shard, and no reference ran. A minute of 800 machines costs 13 core-hours, so a second attempt is expensive.

| Option for the input | Verdict |
|---|---|
| Run on the remaining shards | Every loss needs new references, and earlier nights stay unverified. |
| Each shard on a pair of machines | The survivor reads and holds two shards. Twelve losses hit a pair with a probability of 8%. |
| Second copies of a shard's 16 files on 16 machines | A loss adds a sixteenth to each. But a machine shares files with 32 others, so twelve losses almost surely destroy a file. |
| **The same, and regenerate lost copies before each night** (17221e73) | Only two losses within one night can destroy a file: 4% of such pairs. |

Only the last was built. It showed a defect of the product: a file that two hosts see was divided between them, so every worker would have read 32 distant
half files. Such a file now goes to the host that sees the most adjacent files.

| Problem | Change |
|---|---|
| TCP keep-alive does not run while data is unacknowledged, so a lost machine could hold a step for 5 minutes. | Heartbeats. Silence counts from the median machine's last one, so a stall of the first machine drops no other. |
| Ranks lie on their machines' disks during the whole k-means, before their digest. | If rows are missing after a loss, the durable result is exported again. Without a loss, missing rows are an error. |
| `SIGKILL` closes connections, so the leader learns of it in milliseconds. | `destroy` stops the process instead. Its kernel still acknowledges packets, which a destroyed machine does not. |
| With three inputs in two copies, k-means sometimes took 4.5 to 5.2 s instead of 2.5 s to start iterating. I suspect the page cache. | Each machine reads its shard before each night, for every build alike: 2.6 to 3.8 s in three nights. Earlier series left this to chance. |
| The cause of the losses is unknown. | Each heartbeat carries the machine's available memory. The next machine that vanished had 2.1 GiB. |
| 300 machines needed 3.5 minutes before their idle time. | The AOT caches are recorded once and copied with the installation, at the same path and with the jars' times. Inputs are generated in the plan's own JVM. Ten machines were up after 36 s, with three inputs in two copies. |

The barrier night's k-means is the reference, since it must match bit for bit. Its PageRank is not: two results that are each within 1e-6 prove only 2e-6.

The plan's JVM now has C2. With C1 alone, one machine's hashed graph and points took 6.5 and 4.5 s, against 3.9 and 3.1 s.

The full plan ran twice on 9 workers. In the first run a machine was really destroyed during a graph import: the night took 65.8 s against 57.0 and 64.9, and all 11 results verified within
about 9 minutes. In the second, one machine never started, `destroy` took a PageRank from 10.1 to 17.8 s, and a limit of 8 minutes ended the plan after 488 s with its 7 complete results verified.

## Options, report and recovery

| Option | Selects |
|---|---|
| `--jobs pagerank:hashed,pagerank:web,kmeans` | The jobs of a night, with the shapes of their inputs. The default is `pagerank:hashed,kmeans:topics`. |
| `--nights default barrier,none crash reassignment=false` | Each night's sync mode, [schedule](../docs/internals/benchmarks.md#stragglers) and tuning. `default` is `partial,rotating`. |
| `--nights destroy --copies 2` | The loss of a machine during the first import, with each input file on two machines |
| `--jobs pagerank --nights default warm-start` | A PageRank that starts from the last one's ranks. The graph is unchanged, so this is the largest possible gain. |
| `--idle 2m` | Time for the [warm-up](../docs/deployment.md#warm-up). State it with each first-night figure. |

Every result is compared with a reference digest, which is kept beside the input. For k-means, that is the checksum of a barrier run,
which both builds must match. For PageRank it comes from a barrier run at a tolerance of 1e-8: the ids must be equal, and the L1 distance, an estimate with
a standard error of 14%, at most 1e-6. References are computed after the first barrier night, or else after the cluster's last night.

| Column | Meaning |
|---|---|
| `seconds`, `client` | The whole command, and its part outside the job's `seconds.total` |
| `wait`, `exchanges` | `waitFraction` and `crossGroupExchanges` |
| `bytes/row` | Bytes that workers sent, for each edge or point |
| `workers` | Workers that were alive at the end of the job |
| `cpu`, `MiB` | A worker's mean CPU seconds, and the largest resident memory so far. The log splits CPU time by thread, for the busiest coordinator too. |

`--results` receives each job's JSON, its digest, its trace and a summary of that trace. `bin/benchmark trace FILE` prints the summary of any trace: the mean and
maximum seconds of a worker in each kind of task, when each kind starts and ends, and the share of workers in a task over time.

The barrier night comes second, so that the first night is verified early. The sparse graph has about 500 million vertices.

A plan survives the loss of any machine but the first, and its report names each. Other machines regenerate lost input, a result with lost parts is exported again,
untimed, and a night that failed runs once more. To replace a lost machine, start its command on an empty machine with the same name. That starts a worker at once,
with the lost worker's id, and generates input before the next night.

No job runs after `--time-limit`, and every machine exits at most one `--step-timeout` later. A machine is lost if it is silent for 12 s, or ends a step
one `--step-timeout` after the median machine. `disks.txt` in `--results` has each machine's peak bytes of input, node data and output.
