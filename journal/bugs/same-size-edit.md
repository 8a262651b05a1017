# A same-size edit during an import was undetected

- **Found by:** a review (model) of the journal and the documents.
- **Symptom:** An edit outside the three 4 KiB samples let an import mix two versions of a file.
- **Cause:** Readers compared only the size and the samples.
- **Fix:** `UnmodifiedSource` compares the modification time after each read, on workers and in uploads.
- **Cost:** One `stat` for each read. `touch` or deletion during an import fails it. Speed was not measured.
- **Test:** `StageInputTest.anEditOutsideTheSamplesFailsTheImport`, `FileAccessTest.anUploadFailsIfAFileIsRewrittenWithTheSameSamples`.

The time is not part of the fingerprint, because copies on two hosts may differ in it. A writer that restores the time, or whose write an NFS client's attribute cache hides, was still undetected [until later](hidden-write-during-import.md).
