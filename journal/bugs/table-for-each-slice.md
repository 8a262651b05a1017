# The default mapper exhausted every worker's heap

- **Found by:** independent tester (model), k-means and exact rounds.
- **Symptom:** a custom job with `PartitionMapper.of`, a dense 4 MiB table and a correct estimate ran three 512 MiB workers out of memory in round 0.
- **Cause:** rounds reduced changes, so each slice without a cache kept its previous sums, and its used mapper kept another copy: 256 tables for each thread.
- **Fix:** the total of a round says whether any mapper has a cache. If none has, the next round reduces whole sums. A mapper without a cache is dropped after its task.
  In a job with both kinds, such a slice maps the previous model again.
- **Not chosen:** mapping the previous model in every job doubles the work of the default mapper. One previous table for each worker cannot follow a stolen slice.
  Letting `combine` add straight to the worker's table would save a copy, but a mapper that calls `putRow` would then give wrong sums without an error.
- **Cost:** jobs without caches send whole sums, not changes. Two protocol fields. A thread holds its mapper's sums and up to two copies during a task,
  beside the worker's 6 tables. k-means has caches and is not affected.
- **Test:** `BoundedTablesTest.retainsNothingOfMappersWithoutCache`, which failed before the fix, and `denseJobMatchesSynchronousRunUnderRandomFaults`.
