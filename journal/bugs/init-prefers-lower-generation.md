# A worker's lower generation replaced the client's centroids

**Found by** an independent tester (model), clients.

**Symptom.** The client had a copy of night 2 at a path where a worker had a copy of night 1. `--init` used night 1, with exit code 0.

**Cause.** `InitialCentroids` and Python's `_refresh_centroids` took the workers' centroids whenever the generations differed.

**Fix.** They take only a higher generation. That comparison alone would accept a failed export, which a machine keeps while its workers are down.
So a client with the higher generation uses a copy, but rejects the directory that the export itself published, which `_INODE` identifies.

**Cost.** That rejection also applies to a moved output, until the machine's workers are up.

**Test.** `test_warm_start_keeps_a_copy_with_a_higher_generation` in `python/tests/test_separate_disks.py` runs both clients, and failed before.
