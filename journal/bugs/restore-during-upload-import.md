# A restore to a backup from during an import finds the uploads deleted

- **Found by:** a review (model), from reading.
- **Suspicion:** The import commits after the backup and releases its uploads, so the restored job could not run.
- **Outcome:** No accepted job is lost. A job is accepted only after the stages that read its uploads, so it is not accepted in such a backup. A restore fails every such job with "submit it again", and frees its key.
  After an undeclared restore, the same happens once a worker reveals it.
- **Fix:** None needed.
- **Test:** `RecomputeSafetyScenarioTest.aRestoreFailsTheUnacceptedJobWhoseUploadsWereReleased`, which passed without a change. It declares the restore.
