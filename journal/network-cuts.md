# Network cuts between workers

## Problem

Two sets of workers reach the leader, but not each other. The leader learned of one pair for each 34 s of a blocked attempt, excluded one worker of it, and restarted. A cut between two failure domains took [nine attempts and 300 s without a result](bugs/link-cut-many-workers.md).

The least cost is the loss of one side plus the time to tell a cut from a delay. A lost machine gets 10 s for that.

## Design

[The coordinator's page](../docs/internals/coordinator.md#cuts-and-exclusions) has the rules. The reasons:

- **Probes are new connections.** A link's silence cannot tell a cut from a queue or a starved process, which is why its timeout was 30 s. A kernel answers a SYN whatever its process does. So 2 s of silence only starts a probe, and three failures in a row record a cut.
- **Sides are measured, not inferred.** Everybody probes the broken link's target, and its source probes everybody: 2N connections instead of N². A worker that reaches nobody is then a side of its own, which settles the tie that used to exclude its healthy peer.
- **The metadata stores cuts, not exclusions.** A new leader may be on the excluded side and hear only that one. Each job's side follows from the cuts, the workers that are up and its members.
- **An exclusion is a loss.** It uses the transition of a worker that is down, so the runtimes needed no change. Declaring the side down would have made it register again, and would have started a repair of all its blocks.
- **Relays serve the jobs that need both sides.** They are not used for everything, because two large sides would send most of their traffic through a few workers: with domains of 10, 10, 2 and 2, 36% of all pairs through four. That comparison was not measured.

## What failed

| Attempt | Result |
|---|---|
| Probe at most 38 links, and record the widest pair of worker, host or failure domain without a connected one | It passed the cuts between hosts and domains, but found a cut between two groups, or between racks whose machines are their own failure domains, only pair by pair. Commit 13cdaceb has it. |
| Keep any side that has all copies of a block | A graph's group always has such blocks, so neither side could go. Repair now copies them. |
| Take the other side when the first needs copies | One uploaded block could decide for the larger side. The job now waits for the copies, on relays. |
| Judge the sides among the workers that answer | After an election, the kept side had not answered yet and looked free, so the job lost both sides in turn. |
| Apply the rule on only holders to workers that had left already | The loss of a third domain brought them back into their slots. |
| Exclusion without relays | The simulator passed, since its directories count as shared. On real processes, the input was on the machines' own disks, every host had to list it, and the import was blocked for all 150 s of the cut. |

A recorded cut was at first neither narrowed nor, without a survey, probed again. That [lost data](bugs/healed-cut-blocks-repair.md).

## Measurements

Real processes in network namespaces, on four cores of a loaded machine, one run each. Ten workers in five failure domains and three coordinators, with 1 million edges or 100,000 points. The times without a fault include a cold JVM for the stored datasets.

| Job and fault | Without the fault | With it |
|---|---|---|
| k-means on a stored dataset, two domains cut | 11.2 s | 12.2 s |
| The next PageRank during that cut | 7.7 s | 2.5 s |
| k-means from local files with its export, two domains cut | 5.7 s | 14.4 s |
| PageRank from local files with its export, two domains cut, and the leader killed after 5 s | 5.6 s | 18.7 s |
| PageRank on a stored dataset, three hosts of three domains drop the packets of three others | 7.7 s | 10.7 s |
| PageRank from local files, one worker drops its peers' packets above 1,400 bytes | 5.6 s | 33.8 s, and only that worker is excluded |

The results of the stored datasets were verified against the reference. The leader's log showed each full cut 8 to 9 s after the attempt had started.

With 24 workers in domains of 10, 10, 2 and 2 and groups of four, PageRank took 21.0 s in one attempt with the two large domains cut, against 18.4 s without, on a machine with a load of about 70. It had been blocked in its third attempt after 100 s.

In the simulator, with 250 workers and 50 of them cut from 50 others, both jobs complete from files in 9.9 to 10.2 s of virtual time, with one recorded cut and 553 to 2,062 probes. 600 random cuts of `CutSimulationTest` passed, half of them before the relays existed.

| Part that was switched off | Tests that fail |
|---|---|
| Relays | 4 of 40: both imports from the machines' own disks, the export on the workers, and the report of an invisible input |
| Relays and probes, which leaves the timeout of 34 s | 36 of 54 |

## Open

- If no worker reaches both sides, a job that needs both waits. That includes a cluster split in two whose halves each have all copies of some block. The coordinators could relay.
- A lookup of outputs needs every host, so a host that reaches no peer blocks it.
- The three rounds of probes are sequential, at 2 s each. The first could be skipped when many links to few hosts fall silent together.
- A survey of N workers opens N connections to one of them. Its handshakes were not measured.
- A cut that accepts connections, but drops other packets, is still found pair by pair, after 34 s. The simulator has no such fault.
