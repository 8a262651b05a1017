# An upload failed on a slow link, with many files, or with the wrong exit code

- **Found by:** independent testers (model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Below 3 Mbit/s, the connection was lost. | The JDK's server gives a whole request 120 s, and five blocks of 8 MiB share the link. | `RequestTimer` applies that limit only until a request is authenticated. After that, only a stalled read or write times out. | `StalledPeerTest.onlyAnAuthenticatedBodyMayTakeLongerThanTheRequestTimeout`, which needs the new constructor. On real processes, 41 MiB through a proxy of 2 Mbit/s failed before, and now take 186 s (one run each). |
| With over 30,000 files, it was lost after all were sent. | The submission names every file, and exceeded 8 MiB. | The client estimates that size before it sends a block, and checks every JSON body. | `UploadLimitsTest.tooManyFilesAreRefusedBeforeAnyIsSent` failed before |
| A client that paused beyond its lease exited with 2. | The leader's `NOT_FOUND` passed through. | It is `REFUSED`, exit code 3. | `UploadLimitsTest.anExpiredLeaseIsARefusal` failed before |

## What remains

- A lease expires if no block ends for 10 minutes, which five blocks reach at about 0.6 Mbit/s.
- Such a number of files is refused with its remedy, but not uploaded. The list is part of one log entry and of every assignment, so a higher limit would only move the failure. It would have to become a block that the workers read; that was not built.
  `UploadLimitsTest.anyNumberOfFilesIsUploaded` is expected to fail.
