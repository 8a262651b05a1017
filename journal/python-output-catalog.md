# Python reads the output catalog

**Problem.** Python found the latest output with a lookup job, which searched the disks of the workers that were up. It then ordered a download and a generation by the leader's clock.
An absent machine, a large `job.json` or an unreported download changed the answer.

**Design.** `OutputCatalog` merges the names of the catalog with those of the local parent, and asks for each candidate's record by its path and real path, newest first.
A record of a linked night, or of an earlier release, is missing from the parent's query, so that query only supplies names.

| Question | Choice | Alternative |
|---|---|---|
| Local centroids of the current generation | Used without a download | Always downloading fails the night while the block's holders are down. |
| A record without a job status, or one that a download has replaced | The search returns it. Only `output.job` or a k-means submission raises. | Raising in the search also stops PageRank, which may start from any files. |
| A warm start that this machine lacks | The submission asks the catalog, and raises `NOT_FOUND` without a record. | `define_kmeans` raised at once, but it has no cluster to ask. |
| `file_count` in a key's identity | Omitted, since it selects no files | The upgrade step that adds it would make each repeat of an earlier night a `CONFLICT`. |
| A search after a metadata restore | `REFUSED` until the catalog is verified | Accepting a verified previous day needs dates, but Python's names are arbitrary. |

The function `stagger.find_latest_output` first kept its warning when it could not reach the cluster, and k-means could then start from an older night. It now raises, and searches only this machine if no cluster is configured.

**A lead that did not apply.** Python uploads no input, and fingerprints only the workers' listing. `test_key_follows_the_input_of_the_workers` gives the client another file at the same path.
