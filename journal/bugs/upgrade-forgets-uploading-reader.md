# After an upgrade, a repeated run did not recognize a job with an uploaded input

- **Found by:** an independent tester (model).
- **Symptom:** Release a15f75d7 completes a run in which a job uploads an earlier job's output on the workers. The repeat after an upgrade failed with "already exists".
- **Cause:** The output is exported again, so only the job's fingerprints can match. [Uploaded files had moved](../repeat-identity.md) from the fingerprint `runOptions` to a version of their own.
- **Fix:** A job without that version is compared with the fingerprint as that release computed it.
- **Cost:** The client reads such uploaded outputs once more for each job of that release with the same name.
- **Test:** `RepeatedCommandTest.runRecognizesTheUploadFingerprintOfReleaseA15f75d7` failed before.
