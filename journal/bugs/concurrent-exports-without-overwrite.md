# Without `overwrite`, one of two concurrent exports deleted the other

- **Found by:** independent tester (model), clients.
- **Symptom:** Both exports to a new directory completed, and only one output remained.
- **Cause:** The check and the rename were separate, and the rename moved away whatever it found.
- **Fix:** A publisher renames its content to claim the target, revokes the others' claims, and then checks. An empty target gets a plain rename. A directory that was exchanged is checked again, and put back if it fails, which covers changes by other programs.
- **Other options:** A file lock would let a paused worker block every later attempt.
- **Test:** `LocalStagingAreaTest.doesNotReplaceAnOutputThatWasPublishedAfterItsCheck`.
