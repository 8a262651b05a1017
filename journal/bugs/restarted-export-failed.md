# A worker's short pause failed an accepted export

**Found by** an independent tester (model), core, in a random history on 35 workers.

**Symptom.** With a pause of 1.5 s, 5 of 120 exports to a shared directory failed with "Directory not empty".

**Cause.** A late worker of the aborted attempt created its staging directory again, after the owner had renamed it for deletion. The next attempt renamed the new one to the same fixed name, which was still being emptied.

**Fix.** Each deletion renames to a random name. It adds no file operation.

**Test.** `LocalStagingAreaTest.deletesARecreatedDirectoryWhileItsFirstDeletionIsPaused` failed before.
