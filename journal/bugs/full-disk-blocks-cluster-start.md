# `cluster start` started no worker on a full disk

- **Found by:** an independent tester (model).
- **Symptom:** After a crash on a full disk, `cluster start` exited with "No space left on device". With both holders in that state a result was unreadable, and nothing could delete its blocks.
- **Cause:** Every start rewrote `machine.properties` through a temporary file.
- **Fix:** It is written only if a setting has changed. The pid file is overwritten in place.
- **Cost:** None.
- **Test:** `MachineSettingsTest` failed before.
