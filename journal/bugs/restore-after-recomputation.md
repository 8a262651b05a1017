# A recomputation between a backup and its restore changes or loses data of the backup (open)

- **Found by:** independent tester (model), on real processes.
- **Trigger:** Back up the metadata, stop all holders of a block, let a reader cause a recomputation, and restore the backup. No disk is lost.
- **Cause:** A recomputation gives the result or dataset new blocks, and releases the old ones. Only the metadata records that, and the backup names the old blocks.
- **Remedy:** Take a backup after each recomputation. After the restore, run the job again, or delete the dataset and import it again.

| The holders return | Symptom | Test in `RecomputeRestoreScenarioTest`, expected to fail |
|---|---|---|
| After the restore | A second read of the job has the first run's values, and the first read had the recomputed ones. | `aRecomputedResultKeepsTheValuesThatWereRead` |
| Before it, and delete the old blocks | The result gives `DATA_LOST`. | `aRecomputedResultIsReadable` |
| The same, for a stored dataset | A new job gives `DATA_LOST`. | `aRecomputedDatasetAcceptsANewJob` |

No fix was built. These were considered:

| Option | Verdict |
|---|---|
| Refuse the old result after a restore | The restored metadata is the same in a run whose result was recomputed and read, and in one whose result was only read. The second must give the old values. The workers' later blocks do not say which result they replace. |
| Recompute a lost result after a restore | It is also the same in a run whose result was read and then lost its disks, where a recomputation [changes the values](restore-recomputes-read-result.md). |
| Keep the replaced blocks | The cluster does not know which backups exist, so it could never free them. It would turn the second row into the first. |
| Store each replacement's manifest on the workers, which report it after a restore | It would fix all three while the new blocks exist. It needs a new stored format and a new report. |
| Import a dataset with a lost block again for a new job | It would fix the third row. But a job on a stored dataset is accepted at submission, which promises that its input is durable. |
