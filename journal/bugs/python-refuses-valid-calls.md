# Python refused valid calls, and an interrupt left a job running

- **Found by:** independent testers (model).
- **Symptom:** Iterators of pairs, lazy frames, string views, UUIDs, an `Output` as a keyword, an empty warm start directory and a list of shards named `-of-N` all failed. So did a list of paths if a worker saw the temporary directory but was not allowed to read it. An interrupt left an unnamed job on the cluster.
- **Cause:** Few containers were converted, and `str` was applied to paths. The links of a list kept the shard counts of their names. The command uploads no directory that may be one machine's shard. Its last message was never read.
- **Fix:** The containers are converted. Links keep only their suffixes. A call whose temporary directory is not visible repeats with `upload="always"`. Each call has a private key, by which an interrupt finds and cancels its job.
- **Cost:** The repeated call also uploads its other inputs, so it cannot use a warm start that only the workers have. Submitting with an empty directory costs two lookups.
- **Test:** `test_notebook_arguments.py`, `test_an_empty_directory_gives_a_cold_start`.

A first test of the upload used a local cluster with an allowed root, and passed without the fix. It now uses a launch script that refuses the directory.
