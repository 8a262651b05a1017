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

## The rules in full

`find_latest_output` and the submission of a k-means warm start compare the [catalog's current output](../docs/formats.md#the-current-output-at-a-path) with this machine's directory:

| This machine has | Result |
|---|---|
| The current generation, or a download of the same job | An `Output` that can be read. `read_table` needs every row, so first copy all machines' parts into the directory. |
| Nothing, or an older generation | An `Output` that serves as a `warm_start`, but whose reads raise `NOT_FOUND`. K-means takes the centroids from the catalog. |
| The output of another job | `CONFLICT`, which names both jobs |
| A part of a deleted output | The search skips it, and the warm start raises `NOT_FOUND`. A copy is plain files. |

A path without a record is plain files, which count only if this machine has them.
An earlier release's output counts only if a machine has it, and skipping it needs every machine. If any such output has no record, every search needs every machine, and k-means needs a copy of that output.
If an earlier release has recorded no centroids, k-means needs the current generation on this machine.
After a [metadata restore](../docs/coordinators.md#restore-the-metadata), a search raises `REFUSED` until every machine has reported or is removed.

### A repeated `run_job`

Other arguments, or input files with other names, sizes or modification times than those that the job read, raise `CONFLICT`: pass a new key and `overwrite=True`.
The files of a queued job are compared once it has listed them. Another `output_format` or `top` needs only `overwrite=True`.
A warm start from another output does not count, since a backfill changes it. Nor does an input that has been deleted, or a matching `file_count` that is added to a job without one.
Once the job is accepted, a machine that is down delays no repeated call: only the files of the other machines are compared.
After a `CONFLICT`, `export_result` still exports the job that the message names.
