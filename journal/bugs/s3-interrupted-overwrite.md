# An interrupted S3 overwrite destroyed the earlier output

- **Found by:** two independent testers (models), services and clients.
- **Symptom:** After `SIGTERM` or an error during the copies, the prefix had neither output.
- **Cause:** All earlier objects were deleted before the first copy, and the signal interrupted the copies.
- **Fix:** Earlier parts stay until the new ones are in place, and an error restores the earlier output. A publication runs on its own thread, for which the JVM's shutdown waits. **Open:** after `SIGKILL` of a client, or a lasting outage, the whole output is only in the staging area. See [s3-publication.md](../s3-publication.md).
- **Other options:** Rolling back on an interrupt races with the copies that the interrupt abandons.
- **Cost:** A signal waits for the copies.
- **Test:** `S3PublicationTest.anErrorAtAnyRequestLeavesTheOldOrTheNewOutput` and `anInterruptDoesNotEndAPublication`. `aKillAtAnyRequestOfAnOverwriteLeavesAnOutputAtThePrefixItself` is expected to fail.
