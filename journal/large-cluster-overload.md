# Failed handshakes and restarts on hundreds of workers

- **Found by:** [the runs of 1,000 workers](scale.md#the-nightlys-model-on-1000-workers). PageRank once did not end in six minutes, and a later run had 814 failed handshakes, 21 restarts of a step and one of an export.
- **Attempt:** a developer (model) ran 270 workers at e20d98fc, in 18 failure domains on one host. They shared eight cores, about as many workers a core as in those runs, with builds and small clusters. Three coordinators had a ninth.

The inputs were 5 million hashed edges, and 500,000 points of 16 dimensions with k = 100 and 10 rounds. Each row is one run.

| Fault | PageRank s | Step restarts | Failed handshakes logged in both jobs | k-means s |
|---|--:|--:|--:|--:|
| None, on new JVMs | 201 | 5 | 0 | 186 |
| 3 workers killed, 5 paused for 15 s, 5 restarted | 154 | 12 | 0 | 87 |
| A failure domain killed | 101 | 7 | 0 | 78 |
| The leader killed | 106 | 6 | 0 | 88 |
| A failure domain paused for up to 45 s | 131 | 5 | 37 | 62 |
| The leader and a failure domain killed during import | 57 | 0 | 2 | 298 |
| Five random pauses and restarts | 143 | 9 | 0 | 130 |

- **Results:** all 14 matched references in NumPy: PageRank within its `errorBound`, and k-means in every centroid and label. The initial centroids were those of a `--local` run.
- **False alarms:** none. No node without a fault exited or was declared down, no link counted as broken, no disk as stalled, and no leader stepped down. [A slow jar](bugs/slow-algorithm-load-broke-links.md) did cause one, on a small cluster.
- **The 298 s** include over three minutes without a leader. The harness killed the leader while another coordinator was still recovering, and the job resumed once the former leader was restarted by hand.

## What recurred

| Symptom | Count | Cause |
|---|---|---|
| Restarts because "a member is silent" | 24 of exports and 6 of imports in all, some after real faults | Starved workers miss heartbeats for 0.8 s or more. `LateWorkerPolicy` then restarts a stage without them, at most twice, as in 83cadd4. |
| Handshake timeouts without a fault | 138, in a second cluster of 18 hosts with 15 workers each, on seven cores | Links between hosts keep TLS, and open ahead of the job. That run was stopped in round 6, after 160 s, with no node declared down. |
| A PageRank that does not end | 0 of 7 | |

- **Fix and test:** none. Saturated cores cost time here, and never a result. One run of 1,000 workers at b61454a7 did not reproduce it either: both jobs matched their references, PageRank ended after 155 s, and no worker was declared down.
