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
has no copy. While every machine with the highest generation is down, the lookup cannot see it. It then returns a replaced generation,
which stays if the two exports had no machine in common. A job with that table as its input fails because of the absent machines, unless the replaced table has a `_MANIFEST`.
`OutputAsInputScenarioTest.aLookupSkipsAReplacedGenerationWhileTheHostsOfTheHighestAreDown` and `aJobRefusesAReplacedGenerationWhileTheHostsOfTheHighestAreDown` are expected to fail.

**Tests.** `test_warm_start_reads_the_generation_of_the_workers` in `python/tests/test_separate_disks.py` runs both clients, and failed before.
`OutputLookupScenarioTest` covers the stage on several machines.

**Design for those two, not built.** While a host is absent, an import's assignment carries the path hash, generation and `absent_hosts` of each recorded publication.
A host marks an original with a lower generation as replaced if it missed that publication. The job waits, and a lookup reports the recorded generation without centroids,
only if every holder of the highest visible generation has marked it. A holder that took part in the publication shows that the user has restored the older output.
