# One damaged sector changed a running k-means

**Found by:** an independent tester (model), k-means and durability. After 4 KiB of one replica was zeroed, the job was `COMPLETE` with all 500 centroids wrong. A truncated replica failed the job.

**Cause.** A block was verified when it was mapped, and its pages were then read for the whole job.

**Fix.** `BlockContent` keeps a checksum for every 16 KiB of a mapping. Each task verifies the range that it read before its result counts, so no sum or checkpoint comes from damaged bytes. A failure restarts the stage, evicts the mapping and reports the copy. The attempt learns of it through a counter, because user code or a reader may catch the exception. Points, edges, graph checkpoints, uploads and rewritten replicas go this way; jars, models and exports get a private copy.

**Rejected or wrong.** One verification before the final commit is cheaper, but commits wrong checkpoints and misses a worker that dies first. Copying the points for each task does not work, since a mapper keeps its `PointPartition`. The checksum reads a copy of each chunk, so that a fault becomes an `InternalError`. A page that is read wrongly, evicted and read correctly within one task still passes.

**Cost.** k-means on a stored dataset (1,000,000 x 128, k = 500, 30 rounds, 3 workers on 4 cores of a loaded machine), alternating runs: 7.7, 8.2 and 7.7 s at 83cadd4; 9.7, 9.6 and 8.9 s after. With `--input`, whose points are in memory unless they move: 8.2, 7.1 and 8.7 s against 9.2, 10.1 and 9.0 s. A build shared the cores. A second series without it gave 9.1, 9.7 and 8.8 s against 11.5, 10.7 and 10.6 s on the dataset, and 10.0, 8.8 and 8.5 s against 10.6, 10.4 and 9.4 s with `--input`. The newer build also had other fixes, so the share of verification was not isolated. Points that exceed memory are now read in full in every round, even if pruning skips them; that was not measured.

**Test:** `DamagedMappingTest`, `BlockContentTest`.
