# A recomputation between a backup and its restore changed or lost data of the backup

- **Found by:** independent tester (model), on real processes.
- **Trigger:** Back up the metadata, stop all holders of a block, let a reader cause a recomputation, and restore the backup. No disk is lost.
- **Symptom:** If the holders returned after the restore, a second read had the first run's values. If they returned before it, the result, or a new job on the dataset, gave `DATA_LOST`.
- **Cause:** A recomputation gives the result or dataset new blocks, and releases the old ones. Only the metadata recorded that.
- **Fix:** A restore never undoes a replacement. After the replacement is committed, the leader stores the new manifest as an ordinary block. Until then the old blocks stay, and nobody reads the new result. The block's id has the job, the length and the checksum, so restored metadata recognizes it in a registration's inventory, reads it and repeats the replacement. The workers have no new format or message, and repair and garbage collection apply as to any block.
- **Cost:** One block with three copies and one log entry for each recomputation, and a second registration of all workers after such a restore. While two or more failure domains have not reported since a restore, they may hold both copies of that block, so a graph result that was not exported before the backup cannot be read.
- **Test:** `RecomputeRestoreScenarioTest`. Three of its tests were expected to fail.
- **Limits:** A job that was still running in the backup resumes, as before. After an undeclared restore, a read can precede the report.

These were considered, and not built:

| Option | Verdict |
|---|---|
| Refuse the old result after a restore | The restored metadata is the same in a run whose result was recomputed and read, and in one whose result was only read. The second must give the old values. |
| Recompute a lost result after a restore | It is also the same in a run whose result was read and then lost its disks, where a recomputation [changes the values](restore-recomputes-read-result.md). |
| Keep the replaced blocks | The cluster does not know which backups exist, so it could never free them. A second read would still differ. |
| Write the manifest block with the result, before the replacement | A cancelled recomputation could leave it on a worker that is down, and a restore would replace a result that was read. |
| Send the manifests to every worker in directives | It needs a stored format, acknowledgements and a deletion rule, all of which blocks have. |
