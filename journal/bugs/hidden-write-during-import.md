# A write that kept the modification time mixed two versions of a file

- **Found by:** a review (model) of the documents and the journal.
- **Symptom:** A writer that restored the time, or whose write an NFS attribute cache hid, changed a file during an import without an error. A repeated task could read the other version.
- **Cause:** Readers compared only the modification time, with a `stat` that an NFS client may answer from its cache.
- **Fix:** The listing has each inode's change time, which no writer can restore. When a reader closes a file, it opens it again, which makes an NFS client revalidate, and compares both times. Another change time alone restarts the import, since `chmod` and a new hard link cause it too. The restart reads one version.
- **Why not the checksum:** One pass over a file cannot show that its halves are of two versions. That would take a second pass.
- **Cost:** One `open` and two `stat` calls for each split, and 10 bytes for each file of the listing. `chmod` during an import restarts it, and fails an upload.
- **Limits:** No NFS server was tried; the revalidation is its close-to-open rule, which the mount option `nocto` turns off. Copies on several hosts are compared with the latest of their change times.
- **Test:** `StageInputTest.anEditOutsideTheSamplesFailsTheImport` and `FileAccessTest.anUploadFailsIfAWriterRestoresTheModificationTime` failed before. The fixture of `comparesAllBytesOfCopiesWithUnequalTimes` modelled each host's copy by rewriting one file, which is now a change; it switches a link instead.
