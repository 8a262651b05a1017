# Selecting the highest ranks during the export

`--top N` must not make one process read billions of ranks, and its file must appear with the rest of the output.

| Option | Why not |
|---|---|
| The client reads the published parts | It reads every rank, cannot reach an output on the workers, and adds a file after the publication. |
| The job computes the rows | The option would change the job's key, and `job result --top` could not apply to a finished job. |
| Each task writes its N rows to a file, and one process merges them | Machines with their own disks share no directory. With 5,000 tasks, the merge reads 5,000 N rows. |
| **Each worker keeps its N highest rows while it writes its parts** | Chosen. |

The order is total (value, then the id's bytes), and a set ignores a repeated row. A row of the true top N therefore passes every filter on its route, whichever tasks
ran twice or never reported, and hedging needs no bookkeeping. Candidates take the route of the existing messages, ahead of the one that reports their task:
through the group's relay to both collectors, or up the tree and, for an output on the workers, down again. Each hop forwards at most N rows for the reports that it has.
A download already passes every block through the client, which filters them there.

The cost at scale has not been measured.

## Bounded memory

Sets in the heap [took workers down](bugs/top-exhausts-workers.md), so the rows are now sorted on disk and sent in acknowledged pages.

| Option | Why not |
|---|---|
| Select a threshold from the values alone, and then collect the lines | Millions of vertices share the least rank, so ties need the ids, and the N lines still need sorting. |
| Values in the heap, and lines in a mapped file | 20 MB or more for each set, and ties read the file at random. |
| Wait for the link's delivery callback | It fires when the event loop has the page. Adding it there could merge for seconds, and queueing it is unbounded. |

A hop no longer remembers the rows that it has forwarded, only the last row of any full batch of N. While a transfer runs, later rows gather and are reduced to N, so a slow collector gets fewer rows.
A worker tells a task's other candidate that it has finished only once both reports have left. Otherwise its pause would strand a report that waits for a page.

A user may have made a `top.tsv` in an earlier output. A returning worker counts the file as the export's only if it is not newer than `job.json`, which an export writes last.

## Ids that are not UTF-8

A Parquet export used to fail on such an id, after the whole computation. Refusing the job earlier would need a check of every id in the import, and would still deny Parquet to users with binary hashes.
Now the part's `id` column loses its string annotation. Hashes affect every part alike. A few stray bytes give parts of two logical types with one physical type; one type for all would need a pass before the export.
