# The first night of new JVMs

## Problem

On 200 one-core machines, 637f048 took 106 s for a first k-means and 85 s for a later one, and 52 s against 30 s for a hashed import. The gap is a
fixed number of seconds, so it grows in importance as jobs get shorter. The AOT cache with its profiles was already in use.

CPU time by thread showed where it goes. In a first hashed PageRank, a worker used 9.5 s against 4.1 s later: 3.5 s in the compilers instead of 0.6, 1.2 s in the
collector instead of 0.2, and 1.4 s more in slower code. Each worker pauses for these at its own moments, and every exchange waits for the last one.

Figures are from 16 workers on one-core virtual machines, with AOT caches, no stragglers and 3.75 million edges each. Results were verified, except where noted.
Unless stated, each is a single run, and a repeated warm night differed by up to 10%.

## Options

| Option | Verdict |
|---|---|
| A warm-up routine for each kernel | Tried before (eae2220, and one for k-means). It misses the transport, the codecs and the stages, and must follow every change to them. |
| A hidden job on the real cluster | Not built. It would also open the real connections, but it needs hiding in every list, metric and history, preemption in the scheduler and input files under an allowed root. A worker that restarts alone would stay cold. |
| **A private cluster inside each JVM** (ce23c6f) | Nine workers and a coordinator without a log, on loopback, with their own credentials. It uses only the client's interface, so it survived a rewrite of the k-means kernel and of point import unchanged. |

## Steps

Seconds of the first night, then of the second. Rows of different series have different inputs and engines, so compare within a row or a series.

| Series | Configuration | Idle s | PageRank | k-means |
|---|---|--:|---|---|
| 200,000 points, 10 rounds | No warm-up | 80 | 19.3, 10.9 | 22.7, 18.7 |
| | Synthetic jobs on workers | 80 | 14.9, 9.6 | 18.7, 17.1 |
| | The same, with default C2 thresholds and `AlwaysPreTouch` | 80 | 18.1, 12.1 | 20.7, 17.7 |
| 625,000 points, 5 rounds, harder graph | Also touched memory, and the coordinator's warm-up | 90 | 17.1, 12.4 | 38.1, 32.2 |
| | The same, with an initial heap of 1,400 MiB instead of 768 | 90 | 17.8, 15.0 | 38.5, 33.1 |
| 625,000 points, 30 rounds (8f8d788) | Shorter, without full collections, at k = 2,000 | 110 | 15.5, 12.5 | 51.4, 47.7 |
| | The same, with compilation logs | 110 | 15.9, 11.8 | 52.2, 46.6 |

- I expected idle time to make the default C2 thresholds affordable. They lost: C2 still took 4 s in each first job, instead of 0.7 to 1.0 s, and warm nights were no faster.
- The first versions did not finish within the idle time. Cancelling one then ran nine full collections, one for each private worker, a second of the real job.
  The whole warm-up now takes about 90 s on these machines.
- The coordinator's warm-up was not timed alone. A first export fell from 0.49 to 0.27 s with it, against 0.2 s later.

## A job that arrives early

On 49 workers, a job arrived after 70 s, during the warm-up. Workers fell silent for up to 4 s, and its import restarted four times. About 20 private threads
were competing with the real event loop for one core. Since 6cfdc1d they run at nice 19, and no private job starts after 70 s. The same run showed that a
coordinator's JVM cannot run k-means, because it lacks the Vector API.

Then, with a job after only 45 s: 15 workers under `rotating`, 200,000 points, 10 rounds. The client's machine had no AOT cache, and this series' verification was not recorded.

| Configuration | PageRank | k-means | Import restarts |
|---|---|---|--:|
| No warm-up | 37.6, 15.7 | 21.9, 14.2 | 0 |
| Half a warm-up | 22.2, 16.1 | 17.9, 15.0 | 0 |
| The same, with Reno (see below) | 26.0, 16.2 | 16.3, 16.5 | 2 |

So an interrupted warm-up still pays, but it could still silence a worker for 1.5 s. Later nights were 0.4 to 2.8 s a job faster
without the warm-up here, and 1.3 to 1.6 s slower in the first series; single runs cannot tell these from noise. No idle time at all was not compared.
The warm-up starts 10 s after its node, so that a job which follows the start at once cancels it before it begins.

A safepoint log then showed one cause. While the heap was being touched, each young collection promoted 100 MB to new pages, and stopped the worker for
0.4 to 0.5 s on the build machine; the virtual machines are slower. Since 31b6581c only one chunk in eight survives, and the longest such pause is 0.1 s.

The same commit removed nice 19. I suspect it as a second cause, since such a thread can hold the one malloc arena's lock while it gets no CPU, but did not reproduce that.
The private cluster now has one event loop and one task thread, and starts no task after the cancellation.

With a hashed PageRank after 22 idle seconds on 9 machines under `rotating`, the first job took 13.8 and 16.4 s, against 26.4 s in one run without a warm-up.
All were verified, and no stage restarted. The six jobs of that series recorded two silences, of 1.1 and 1.5 s. I did not learn in which jobs, so a silence
from the warm-up is not excluded.

## Page faults

The collector's extra time was page faults. Touching 400 MB took 3.5 s the first time, 0.04 s right after freeing it, and 1.8 s again 4 s later, beside a busy
worker: these guests return free pages to their host after 2 s. So a job pays for every new page, on every night.

The warm-up fills the initial heap once. It also allocates and frees a native pool, which glibc keeps because of a high trim threshold and one arena.
The collector's time in a first PageRank fell from 0.85 to 0.31 s, and to 0.08 s without the nine collections. The pool's own gain was not measured.
The heap may grow to nearly all of a worker's memory, so the pool is trimmed whenever the heap nears its limit; the first version forgot that.
Serving all allocations from the pool (`mmap_max=0`) was rejected: one small live block at its top would keep gigabytes resident while the heap grows.

## What remains

I suspected deoptimization, since the private cluster is smaller than the real one. A worker logged only 20 deoptimizations in two real nights.
The first jobs still use 1.2 to 3.7 s more CPU time, half of it in the compilers, for code that runs once a round or once a job.
Each import is 3 to 4 s longer, mostly in its first exchanges, when workers are idle. Those open the connections, which close after 60 s without traffic.
Opening them ahead was not built: an idle worker does not know its peers.

These machines default to BBR, so I suspected its pacing on new connections. Seconds of a warm hashed import under `rotating`, with the option set on each socket:

| Series | BBR | Other |
|---|---|---|
| No AOT cache; ended before verification | 11.2, 12.8 | CUBIC 9.3; CUBIC with a receive buffer of 1 MiB 9.2 |
| The series with 45 s of idle time | 7.9, 7.2, 7.6 | Reno 7.4, 7.3 |

First imports were no faster beyond the noise. Reno is the only one that Linux always allows without privileges, and it gained nothing, so the sockets keep the
system's default. CUBIC deserves a longer series.

## Where the first night's gap was

Subtracting the traces of a first and a second hashed PageRank on 98 machines, step by step, put the whole gap of 2.0 s in the first exchanges: 0.2 s in the
listing, 1.1 s in the first all-gather and 0.8 s in the first shuffle. From there on both ran in step. So it was the connections, not the compiler, and a real night
would pay it every time, after a day without traffic. Idle workers now keep their connections open (0183c347).

After the redesigns of import, the fixed-point solver and point replication, the warm-up needed no change. A worker loaded 27 classes in two real nights. C2 compiled
about 30 methods of 30 bytes or more in the first night, and 13 in the second PageRank.

| Seconds, single runs | First night | Later nights |
|---|--:|--:|
| Hashed PageRank, 60 workers under `rotating`, import plus iteration | 12.9 | 12.8 |
| Hashed PageRank, 4 workers, whole command | 5.7 | 4.9, 4.5 |
| k-means, 4 workers, 300,000 points each, 10 rounds | 14.0 | 12.8, 12.3 |

The series on 4 workers was ended before its verification. Its first jobs used 0.9 and 1.2 s more CPU time a worker, almost half of it in C2.

The log of those compilations had the generated `mergeFrom` and `writeTo` of one large message. One-thread workers now exclude all generated protocol classes from C2.
Hashed PageRank on 4 workers after 85 idle seconds, two alternating clusters each, verified:

| | Before | Excluded |
|---|---|---|
| C2's CPU seconds a worker, first job | 0.51, 0.52 | 0.11, 0.10 |
| The same, second job | 0.32, 0.27 | 0.09, 0.16 |
| Import plus iteration in seconds, first job | 4.12, 5.09 | 3.94, 4.43 |
| The same, second job | 4.04, 4.20 | 3.62, 3.83 |

## Memory

Machines vanished in large runs, and the warm-up's 1.4 GiB was a suspect. Over four nights on 4 GiB machines, sampled every second, a worker's machine never had less than
2,045 MiB available; at that moment it had 1,463 MiB of anonymous pages and 30 MiB of unreclaimable slab. Peak RSS stayed at 1,716 MiB from the first night on.
So the guest does not run out of memory at this size, and releasing the touched memory would not lower the peak. That cluster had two workers.
