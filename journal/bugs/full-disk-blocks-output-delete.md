# `output delete` freed nothing on a full disk

- **Found by:** an independent tester (model), on ext4.
- **Symptom:** each repeat exited with 0 and listed every host as remaining.
- **Cause:** the deletion exchanged the output with an empty staging directory, and `mkdir` needs a block.
- **Fix:** if that directory cannot be created, the worker checks the output, renames it to a hidden sibling, checks it again, and deletes it or renames it back.
- **Cost:** this path makes no claim against a concurrent publisher. A kill between its two renames hides a directory that the second check would have kept.
- **Test:** `LocalStagingAreaTest.deletesOnlyAnAcceptedTargetWithoutAStagingDirectory` covers the new path. Only the tester's script, which needs a full ext4, showed the failure.
