# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. It describes its own time, so an entry may be about a design that was later replaced.
[bugs/](bugs) has a report for each bug.

## Fixed-point jobs

- [PageRank's second and third jobs, and the units of a small share](early-job-slowdown.md)
- [The eager runtime on separate machines](eager-on-separate-machines.md)
- [General acceleration of linear jobs](fixed-point-acceleration.md)
- [How asynchronous PageRank rounds should be](fixed-point-asynchrony.md)
- [A gathered solve on one worker of each group](fixed-point-distributed-solve.md)
- [The eager fixed-point runtime](fixed-point-eager.md)
- [The exchange of fixed-point jobs](fixed-point-exchange.md)
- [Partition groups for fixed-point jobs](fixed-point-groups.md)
- [Moving partitions without losing rounds](fixed-point-handover.md)
- [What a move of partitions costs](fixed-point-move-cost.md)
- [Fewer rounds, and what broke at 250 workers](fixed-point-pacing.md)
- [Reassignment in fixed-point jobs](fixed-point-reassignment.md)
- [The cost of a fixed-point step](fixed-point-step-cost.md)
- [The start and the end of an iteration, and its first job](fixed-point-start.md)
- [A PageRank with a high damping, while workers are replaced](high-damping-under-churn.md)
- [A small graph on many workers](many-workers-small-graph.md)
- [What a PageRank round computes](pagerank-sweeps.md)
- [A unit's tasks, and what they send](unit-sweeps.md)
- [The cost of a unit's data path](unit-data-path.md)
- [The memory of a graph's iteration](graph-memory.md)
- [What a lost worker costs a graph job](graph-loss-cost.md)
- [Workers with a small share of a core](overloaded-workers.md)

## Graph import

- [Routes along the grid](import-relays.md)
- [Cache misses and compilation in a graph import](import-cache-misses.md)
- [Importing sorted, dense ids without copies](import-dense-ids.md)
- [Keeping an import's bytes where they are](import-locality.md)
- [Importing hashed ids with fewer bytes](graph-import-bytes.md)
- [What a graph import costs](graph-import-cost.md)
- [Clustering at the owners of the sources](graph-import-redesign.md)
- [Slow workers in graph import](graph-import-stragglers.md)
- [Graph import](graph-import.md)
- [Choosing the partitioner](graph-partitioner.md)
- [Reusing yesterday's partitioning](graph-warm-start.md)
- [The phases of a graph import](import-phases.md)
- [Import as retryable tasks](import-tasks.md)
- [The stored graph: a contract between import, iteration and membership](stored-graph.md)
- [A job on a stored point dataset with ids was accepted although its result could not fit](stored-ids-exceed-disk.md)
- [The tail of a graph import](import-tail.md)

## k-means and exact rounds

- [Balancing exact rounds down to single slices](exact-round-balancing.md)
- [Reassignment in exact-round jobs](exact-round-reassignment.md)
- [Exact reduces](exact-round-reduce.md)
- [Sharded exact rounds](exact-round-sharding.md)
- [The end of an exact round](exact-round-tails.md)
- [Work for the wait between two exact rounds](exact-round-idle-work.md)
- [Cosine k-means](kmeans-cosine.md)
- [The index on a round's critical path](kmeans-index.md)
- [k-means in int8](kmeans-int8.md)
- [The k-means kernel without oneDNN](kmeans-java-kernel.md)
- [The k-means kernel](kmeans-kernel.md)
- [The k-means search at k = 50,000](kmeans-large-k.md)
- [What is left in a k-means map](kmeans-map-limits.md)
- [The k-means map outside its kernel](kmeans-map-overhead.md)
- [Three multiply-adds in a float64](kmeans-packed-scores.md)
- [A bound for each centroid and 16 points](kmeans-panel-bounds.md)
- [k-means pruning](kmeans-pruning.md)
- [k-means seeding](kmeans-seeding.md)
- [Large models in exact-round jobs](model-memory.md)
- [Ids and narrow values in point blocks](point-blocks.md)
- [Dividing the input and importing points](point-import.md)
- [Losing a worker before the points are durable](point-recovery.md)
- [Replicating points between one-core machines](point-replication.md)
- [Points that exceed memory](point-streaming.md)
- [k-means in bounded memory](kmeans-bounded-memory.md)
- [The k-means search with only AVX2](kmeans-avx2.md)
- [What a loss costs an exact round](exact-round-losses.md)
- [Slow workers at the end of an exact round](exact-round-slow-workers.md)

## Membership, coordinators and storage

- [The leader replicates its timers](replicated-timers.md)
- [A slow link with the only copy of some data](slow-sole-holder.md)
- [Replicating points in the background](background-replication.md)
- [Writing and hedging blocks](block-writes.md)
- [Where the control plane spends a short job's time](control-plane-latency.md)
- [The coordinator knows stages, not algorithms](control-plane.md)
- [Known limits of the coordinators that lie outside the promises](coordinator-fault-limits.md)
- [Coordinator start-up and commit latency](coordinator-startup.md)
- [A restore is declared](declared-restore.md)
- [Reading around the page cache](direct-reads.md)
- [Stealing slices before replication ends](early-replicas.md)
- [Four of five coordinators lost an entry if two of their disks were old](four-of-five-with-two-old-disks.md)
- [Job history and the naming of stragglers](job-history.md)
- [Failed handshakes and restarts on hundreds of workers](large-cluster-overload.md)
- [A coordinator is one process, and restarted coordinators compare with all](one-process-for-each-coordinator.md)
- [Running out of memory after a fault](out-of-memory.md)
- [A paused member outside iteration](paused-members.md)
- [Ephemeral workers hand over, and expire](preemptible-workers.md)
- [Nothing may postpone repair, a job's start or a checkpoint without limit](progress-under-churn.md)
- [A restarted coordinator compares logs before it takes part](raft-recovery.md)
- [A restore after a deletion of surplus copies failed an accepted job](restore-after-deletion-fails-job.md)
- [Limits and suspected bugs of the two runtimes](runtime-limits.md)
- [Security limits that lie outside the promises](security-limits.md)
- [One runtime, and exact rounds on separate machines](shared-runtime.md)
- [Slots: workers that join a running stage](slots.md)
- [A burst of preemptions ends no attempt, and a join rarely does](slot-replacement.md)
- [A result counts as read when a lease serves a block](first-read.md)
- [Connections before the job](standby-connections.md)
- [Authenticating and encrypting node links](transport-security.md)
- [Sockets beside the protocol thread](io-threads.md)
- [Resident memory of workers](worker-memory.md)
- [A recomputation never leaves a job worse off than waiting would](recomputation-invariant.md)
- [Network cuts](network-cuts.md)
- [Excluding a worker for which others wait](degraded-workers.md)
- [Partial faults and the page-level share on separate machines](faults-on-separate-machines.md)

## Inputs and outputs

- [One description of an input for every repeat](repeat-identity.md)
- [What a machine that is down may have at an input's path](absent-host-mounts.md)
- [One absent machine does not stop the night](absent-machines.md)
- [A worker deletes only what an export wrote](background-deletion.md)
- [Cases in which the catalog's readers took the wrong output](catalog-reader-gaps.md)
- [Readers take an output on the workers from the log](catalog-readers.md)
- [Deleting the record of lost disks, listings and clock steps](delete-shard-history.md)
- [Export](export.md)
- [The order of files of points](file-order.md)
- [Evidence for a header, and text that only looks like an id](first-row-evidence.md)
- [Assumptions about file formats and S3](format-assumptions.md)
- [The text rules are frozen](frozen-text-rules.md)
- [One set of id rules for every format](id-rules-for-every-format.md)
- [Files with two meanings and the same bytes](identical-bytes-two-meanings.md)
- [One schema for an input](input-schema.md)
- [Input shapes, and requests to S3](input-shapes.md)
- [A job fails when its input may have lost shards](lost-shards.md)
- [The commands that give evidence](manifest-command.md)
- [A first row of `0,1`](numbered-header.md)
- [The log names each output on the workers](output-catalog.md)
- [Reading Parquet pages directly](parquet-reader.md)
- [Python reads the output catalog](python-output-catalog.md)
- [An export on the workers records its generation before any machine renames](record-before-rename.md)
- [S3 and local publication: complete responses, fenced writes, and two limits](s3-complete-responses-and-fenced-writes.md)
- [Publishing on S3](s3-publication.md)
- [Shards on the machines' own disks need evidence](shards-need-evidence.md)
- [Recognizing the files of a transactional table](table-detection.md)
- [Parsing and writing text](text-parsing.md)
- [Selecting the highest ranks during the export](top-rows.md)
- [Overlapping spans in traces](trace-export.md)
- [Wrong runs that no rule can refuse](equal-runs.md)
- [A checksum of the rows that an import reads](input-checksum.md)
- [No publication is safe on an S3 server that ignores conditions](s3-without-conditional-writes.md)

## Clients and start-up

- [The start of a client command](client-start.md)
- [The demo's sizes](demo-sizes.md)
- [The HTTP API's server and client](http-stack.md)
- [The cluster of `--local`](local-cluster.md)
- [Starting processes](process-launch.md)
- [The Python client, and plain HTTP](python-client.md)
- [The identity of a run's jobs](run-identity.md)
- [The first night of new JVMs](warm-up.md)
- [Tables in memory](python-tables.md)

## Benchmarks, tests and reviews

- [The brief's night on the present runtimes](brief-night.md)
- [Contradictions between the documents](document-contradictions.md)
- [Where the time goes in the page-level night](page-time-table.md)
- [The page-level night on 32 machines](page-rehearsal.md)
- [Measuring where the time goes](time-profile.md)
- [The figures of the lockstep runtimes](lockstep-figures.md)
- [The baseline](baseline.md)
- [Review of the whole code](code-review.md)
- [What the fixes since 83cadd4 cost the nightly](cost-of-correctness.md)
- [Design and soundness review](design-review.md)
- [Fault tests on real processes](fault-tests.md)
- [The nightly on 800 separate machines](full-nightly.md)
- [The graph generator](graph-generator.md)
- [Leads from testers and the design review](leads.md)
- [Assumptions about Ratis, Netty, oneDNN and the HTTP server](library-assumptions.md)
- [A web graph with known ranks at any size](lifted-graph.md)
- [One command for separate machines](machines-benchmark.md)
- [The page workloads and the preemption schedule](page-workloads.md)
- [What the peer comparison times](peer-comparison.md)
- [Embeddings and a k-means check for k = 50,000](point-instrument.md)
- [From loopback to 800 workers](real-machines.md)
- [Tests of replaced mechanisms](replaced-fault-tests.md)
- [One converter for the formats without a decoder of their own](row-sources.md)
- [1,000 workers on one machine](scale.md)
- [A download was reported only if it replaced an original `_GENERATION`](second-download-unreported.md)
- [The whole-cluster simulator](simulator.md)
- [Archives of each release's machines](stored-machine-fixtures.md)
- [Why stragglers do not triple a barrier run](straggler-injection.md)
- [Which mechanism absorbs stragglers](straggler-mechanisms.md)
- [A test at the least memory that admits a job](least-memory-test.md)
