# A job does not wait for the only holder of a single file

**Found by** the developer (model) of [absent-manifest-holder-failed-job.md](absent-manifest-holder-failed-job.md), as its limit.

**Symptom.** The input is one file on a machine that is restarting and already declared down. The job fails with `PATH_NOT_VISIBLE`. It is not accepted, so it can be repeated with the same key.

**Cause.** `InputCompleteness.checkComplete` reports a location that no member sees before it considers absent hosts. That error also tells a client to upload its own copy.

**Fix.** A job or listing whose local path no member sees waits for the absent hosts, like a job on shards, and then fails with the same code as before. A client that has the path and would upload it sends `uploadable`, which ends the job at once. That field is not part of a key's identity. A warm start that only saves time does not wait.

Waiting in every case would delay each upload. Waiting only in the job was rejected too: `run` would derive its key without the file, and could later attach to the result of other content.

**Cost.** A mistyped or deleted path, and an upload by a Java client of an earlier release, take up to 2 minutes longer after a machine goes down. An election restarts those 2 minutes.

**Test.** `LostShardScenarioTest.waitsForTheOnlyHolderOfASingleFile` was expected to fail. `aPathThatNoHostSeesFailsOnceNoHolderIsAwaited` covers the upload and the timeout.
