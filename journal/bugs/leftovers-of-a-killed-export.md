# A killed export leaves files behind

- **Found by:** code review (model).
- **Symptom:** staging directories, temporary files for S3 and multipart uploads outlive a killed client or worker.
- **Changed:** the next publication to an S3 prefix now also aborts the multipart uploads of the exports that it revokes, and readers ignore a staging area beside `job.json`.
- **Unchanged:** a local staging directory stays for 12 idle hours, as documented. Another machine cannot tell a killed writer from a paused one. `stagger-upload-*` files of a killed process stay in the system's temporary directory.
  No promise covers them, no reader sees them, and they hold no confirmed data.
- **Test:** `StagedOutputTest.deletesOnlyAbandonedStagingDirectories`, `S3FileStoreTest.publicationAbortsTheUploadsOfAKilledExport`.
