# Routes along the grid

## Problem

On 472 separate one-core machines, with 3.75 million hashed edges each, the import as tasks took 145 and 94 s. The collective import of 8923a05b took 17 and 22 s on the same machines.
It sent 1.0 million messages, and the tasks sent 11 million. In the last attempt, a phase whose tasks ran for 0.05 s took 3 to 4 s: about a second until the first worker had all its inputs, and the rest until the last had.
A first contact can take seconds there, and a few hundred of the 222,000 links are silent or lossy at any time. Each of 13 all-to-all phases waited for the worst of them.
The scheduler was not the limit: `move`, which fetches nothing, started 0.1 s after the previous phase had ended.

The limit is about 6 s: 3 s of tasks, and twice 150 MB a worker at 10 ms a MB.

## Options

| Option | Outcome |
|---|---|
| The fixed-point runtime's relays | They combine sections by their meaning, and have nothing for opaque bytes. Only the idea of their rule is reused. |
| `RelayingNetwork` | One relay for each target, chosen by the leader after a survey. It combines nothing, so the messages would double, at 0.4 ms each. |
| A relay that fetches for its group | It needs state, timeouts and a second kind of request, and leaves the scheduler's 471 links as they are. |
| **Routes below `ReliableLink`** | A relay may lose frames, and the link's probes already detect that. The pipeline's protocol does not change. |

Both ends of a link use the highest route index that either has chosen, so only the end that waits needs a timer.
Batches are limited by rate and not by a fixed delay, so a lone transfer gets its acknowledgements at once.

A MB costs 10 ms and the 26 messages of a pair cost as much, so relays and direct links break even at about 1 MB a pair. The limit is 2 MiB of input, because direct links also risk a silent one.
Page-level shares on 250 workers have over 20 MB a pair. The crossover was not measured, and neither was the limit of 128 workers.

## Simulated

Each task reads from every worker. Messages cost no processor time here, so the times show only the added latency.

| Case | Direct | Relays |
|---|--:|--:|
| 304 workers: peers of a worker | 303 | 36 |
| 100 workers, 6 phases: messages of a worker | 1,000 | 335 |
| The same: bytes | 86 kB | 198 kB |
| The same: time | 0.77 s | 0.97 s |
| 100 workers, of which 3 cannot reach a fifth of the others, and no leader records cuts | Not within 10 s | 3.0 s |

With a paused relay or one with a slow link, 48 workers took 4.1 s, and repeated one task.

## One machine

42 real workers on 12 loaded cores, with 20 million hashed edges, groups of 7 and `direct-routes` set. Each cell is one verified run, so the times show no difference.

| | Direct | Relays |
|---|--:|--:|
| Import on new JVMs | 18.4 s | 16.9 s |
| Import of the second job, in which two workers are killed | 6.4 s | 6.6 s |
| Sockets of the median worker, first job | 90 | 52 |

## What failed

- **Changing the route on every timeout.** With links so slow that a direct run took 4.3 s, all probes timed out, and the longer routes and retransmissions took 33 s. The probes there are as large as the data, which exaggerates it.
  A worker that receives relayed bulk data now keeps its routes. That run moves too few bytes to trigger the rule, so only `GridRouterTest` covers it.
- **130 real workers on 12 shared cores,** at a load of 250. The import ended after 116 s, but the run was stopped, and shows nothing about speed.

## Connections

A worker had 1,967 connections for 471 peers. By reading, not by a capture: a link is opened by whichever end sends first, so an all-to-all phase opens two for each pair, and the older one stays for 60 s.
Block transfers and relays around cuts have connections of their own, and a connection that is opened again after 5 s without an acknowledgement can leave its other end behind.
Nothing else contacts all pairs above 256 workers. A survey of a cut takes about two probes a worker, the listing uses a tree, and standby connections follow the grid.

## The iteration

PageRank then iterated for 41 and 40 s, against 9.4 s. The seconds of the second night, from its trace:

| Seconds | What happened |
|---|---|
| 0 to 5 | Three exchanges of totals |
| 5 to 17 | Sweeps fell from 0.54 to 0.23 of a core, and flushes rose from 0.26 to 0.42. The job moved 3,872 units, and each on its standby sends its own sections. |
| 17 to 24 | Another exchange of totals, and the tail of hops |
| 24 to 30 | The snapshot waited with idle cores, until the leader recorded a cut and removed a worker |
| 30 to 40 | The recovery, and convergence again |

The first night lost 13 s in the same way. The iteration's links therefore fail over to the same routes. They start direct, since a substitute relay must not send through the slow worker that it replaces.

## Open

- The moves, and the cost of a step: 22,000 messages and 15 s of the event loop a worker. `reassignment=false` would show the share of the moves.
- A link keeps its longer route for the rest of the attempt.
- k-means and exports do not fail over. Their bulk transfers queue for longer than a probe's timeout.
- The listing of points took 5 to 7 s against 0.2 s. It had a second pass, which compares the copies of each file, and whose median worker ended after 1 to 2 s.
- An export restarted twice for a late heartbeat, at about a second each. Among 472 machines, some heartbeat is nearly always 0.3 s late.
