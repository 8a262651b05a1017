# A warm start read an output on the workers from the client's disk

**Found by** an independent tester (model), operator.

**Symptom.** The submitting machine's workers were stopped while a night was corrected. The next night's k-means started from the replaced
centroids, with exit code 0. After the workers returned, and on every night of a client without workers, `{previous-date}` gave a cold start.

**Cause.** `WarmStarts`, `InitialCentroids` and Python's `define_kmeans` read only the client's file system.

**Fix.** `POST /v1/output-lookups` runs a listing job, `OutputLookupStage`. The workers that are up report their generation of each location, and a holder
of the highest one stores the centroids as the job's result. The client asks it about:

- the dates after the latest one that it sees itself
- an empty warm start
- centroids that it lacks, or that have a `_GENERATION`

Reading the result of the job that the coordinators record for the path was rejected: it expires after 20 jobs, and the record outlives a deleted output.
Centroids in the job's summary would put up to 64 MiB into the Raft log.

**Cost.** One or two more auxiliary jobs in those cases, and a new route. A shared output of the night before needs none.

**Limits.** `--local`, `verify` and Python's `Output` and `find_latest_output` have no cluster, and read their own disk. `define_kmeans` raises `NOT_FOUND` if that
has no copy. While every machine with the highest generation is down, the lookup [reports it without centroids](replaced-generation-read-while-holders-down.md) if it finds a replaced one.

**Tests.** `test_warm_start_reads_the_generation_of_the_workers` in `python/tests/test_separate_disks.py` runs both clients, and failed before.
`OutputLookupScenarioTest` covers the stage on several machines.
