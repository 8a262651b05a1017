# The brief's night on the present runtimes

## Questions

`full` last ran at 8923a05b, in 78 s. Both runtimes, the import and the handling of faults have been replaced since, and no run had more than 250 machines.

1. Do both jobs still complete and verify on 800 separate one-core machines, and where does their time go?
2. Is the night slower than 8923a05b's on the same machines?
3. What does a night cost with a power loss, a destroyed machine, a slow link and a cut?

One machine cannot answer them: 1,000 workers there share 32 cores and have no links. A rehearsal on 25 machines checks the scripts first.

**800 machines were not available:** the provider's limit was 500, on two requests an hour apart. So these runs have 472 workers with the share of `full`: 1.77 billion edges and 295 million points.

## Results

Seconds, in one run each under `rotating`, with seed 93, five failure domains and AMD EPYC family 25 with VNNI.

| Machines | Commit | Night | Graph import | Iteration | PageRank | k-means | In all |
|---|---|---|--:|--:|--:|--:|--:|
| First set | 8923a05b | First | 17.2 | 9.4 | 27.3 | 77.6 | **104.9** |
| | ced74f7a | First | 145.5 | 41.5 | 192.6 | 151.1 | 343.7 |
| | | Second | 94.0 | 39.9 | 138.5 | 117.5 | 255.9 |
| Second set | 4b95ecd8 | First | 44.0 | 28.8 | 74.8 | 92.1 | **166.9** |
| | | Second | 33.0 | 33.6 | 71.4 | 83.8 | 155.2 |
| | | With faults | 95.8 | 19.8 | 117.9 | 159.0 | 276.9 |

All results match 8923a05b's barrier runs: k-means by its checksums, and PageRank by its ids and an estimated L1 distance below 1e-6. Those of ced74f7a were compared from their stored digests.

- **The night is still 1.6 times as long as 8923a05b's.** That ratio spans two sets of machines, and the second had fewer broken links, so the fixes' own gain is not isolated.
- 8923a05b had 60 idle seconds before its first night, and the others 100.
- The faults: a machine was destroyed and a link limited to 10 Mbit/s, 10 s into the graph import; another lost power 37 s later and restarted on its disk. Two failure domains of 94 machines were cut from each other from k-means' fourth round on.
  The graph import needed four attempts. The cut was recorded after about 11 s, and k-means continued in one attempt without one side. The restarted worker was killed during the last export, because nothing checked its outputs.

## What the runs showed

| Finding | State |
|---|---|
| On 495 machines, about 12 lost their links to a fifth of the others once all pairs talked. The import restarted at least 14 times in 3 minutes, and was stopped. 23 such machines were left out afterwards. | [Relays](import-relays.md), and [three causes of restarts](bugs/import-needs-all-pairs.md) |
| k-means' compute threads took 40 s a worker, against 8923a05b's 29. | [Fixed](bugs/profiles-of-another-processor.md): 23 s |
| In the rehearsal, a machine with a slow link alone had two input files, and k-means never finished its import. | [Fixed](slow-sole-holder.md), and not repeated on separate machines |
| PageRank's iteration takes three times as long as 8923a05b's. | Open. Its final snapshot [now bypasses silent links](import-relays.md), which has not run there. |
| Two early rounds of k-means wait 11 and 7 s for one slowed machine, while points are still copied. | Open; not traced |
| k-means' listing takes 3.4 s instead of 0.3, and exports restart for late heartbeats. | Open |

The rehearsal's faulty night was reported as wrong, with 8% of the ranks missing. Its restarted worker had written a part of that export, and no checker ran on its machine. The part's rows were not counted.

## Where the time goes

The first night at 4b95ecd8. The limit is about 19 s: 6 for the [relayed import](import-relays.md), 0.3 for the sweeps, 5.7 for copying the points, 4.6 for the maps, 1 for the reduces and 0.8 for the clients, as counted at 8923a05b.

Times are seconds from the job's submission. Shares are percent of the cores' time until 90% have finished. Sending includes the protocol, the kernel and the machines' network tunnel; the rest is compilation, collection and stolen time.

| Phase | From | 50% | 90% | Last | Computing | Sending | Waiting | The last ones |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| Graph: listing | 0.0 | 4.1 | 4.2 | 4.6 | 2 | 7 | 86 | Waited for the listing |
| Parse | 4.6 | 6.2 | 6.3 | 6.4 | 22 | 7 | 66 | |
| Sample | 6.4 | 10.7 | 11.4 | 12.6 | 6 | 33 | 45 | Stolen time |
| Votes and merges | 12.6 | 27.1 | 27.2 | 36.7 | 1 to 3 | 20 to 24 | 65 to 72 | Waited for messages |
| Collect | 28.8 | 29.6 | 30.1 | 31.6 | 15 | 21 | 54 | Stolen time, or more tasks |
| Index and resolve | 31.6 | 34.2 | 34.3 | 34.7 | 2 to 4 | 26 | 62 to 65 | Stolen time |
| Planning the build | 34.3 | 38.4 | 38.5 | 43.8 | 1 | 12 | 82 | One worker waited for messages |
| Build | 38.5 | 39.3 | 41.6 | 43.7 | 3 | 32 | 52 | More tasks, and transfers |
| Iteration | 43.7 | 72.1 | 72.3 | 73.0 | 16 | 47 | 15 | Stolen time |
| k-means: listing | 0.0 | 3.4 | 3.4 | 3.6 | 6 | 12 | 75 | |
| Reading points | 3.4 | 4.0 | 4.4 | 7.0 | 29 | 34 | 18 | Slowed machines |
| Seeding | 7.4 | 11.2 | 11.3 | 11.6 | 4 | 41 | 36 | Waited for transfers |
| Round 1 | 11.8 | 15.5 | 15.9 | 18.5 | 60 | 16 | 9 | Slowed machines |
| Round 2, the worst | 18.6 | 21.1 | 21.4 | 32.3 | 59 | 19 | 11 | One slowed machine with stolen time |
| Round 21, a typical one | 75.7 | 76.4 | 76.4 | 76.6 | 35 | 24 | 32 | Longer tasks |

Disks took under a tenth of any phase. Computing would fill all cores for 6 s of PageRank and 23 s of k-means.

So the import waits for its many short phases, and the iteration is bound by its messages: the event loop takes 10 s a worker, against 1.7 s at 8923a05b. A night without moves of units would show how much of that they cause.

The four clusters cost 482 core-hours.
