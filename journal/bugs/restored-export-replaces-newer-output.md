# A metadata restore repeated an old export, which replaced a newer output

- **Found by:** an independent tester (model), operator's tools.
- **Symptom:** the backup was taken while an export with `overwrite` was unfinished, and a later job overwrote that path. Seconds after the restore, with no client request, the old export's 950,288 rows replaced the later 19,999. It happened with outputs on the workers, and with shared ones exported over HTTP.
- **Cause:** the restored export was still active and resumed. Its new attempt id comes from the clock, so it exceeded the generation on disk. The order of exports is known only from the metadata, and `overwrite` permits any output.
- **Fix:** an overwrite that may have ended in a lost history never runs again. A worker that has seen that history cannot register before the leader reports the rollback to it. The leader now first commits the failure of every active overwrite that workers publish and whose id precedes the worker's position. Exports submitted after the restore have higher ids, so a worker that returns late does not fail them. This covers `--force-vote` too.
- **Rejected, not built:** comparing generations misses shared outputs, which have none. Recording the observed output in a checkpoint misses an export that was still queued in the backup.
- **Cost:** such an export fails even if its location is unchanged, and must be repeated. A restore that loses no entry resumes it.
- **What remained:** workers that were down during the whole lost history see no rollback. If they hold every block of the result and start before all others, they could still run the export. See [the second fix](restored-export-on-unaware-workers.md).
- **Tests:** `OverlappingExportScenarioTest.aRestoredExportDoesNotReplaceALaterOutput`, with the controls `anExportResumesAfterARestoreThatLosesNoEntry` and `aWorkerThatMissedARestoreDoesNotFailALaterExport`.
