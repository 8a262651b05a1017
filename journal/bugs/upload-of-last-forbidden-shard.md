# The client uploaded its shard while the other holders were down

- **Found by:** a review (model) of the documents and the journal.
- **Symptom:** Shards lay outside the allowed roots, and only the client's machine was up among their holders. The job succeeded on that machine's shard.
- **Cause:** It took two answering hosts with separate directories to raise doubt, and no mounts are recorded outside the roots.
- **Fix:** While a host is absent, a forbidden location on the own disk of exactly one host gets the error that makes both clients ask for evidence, or wait. A network file system, or the same directory on two hosts, is still uploaded at once.
- **Cost:** While a machine is down, a directory without evidence in a local home directory of a worker's machine needs `--upload always`.
- **With the client's own worker down,** no answering worker has the path, and the cluster sees an upload from a laptop. So the client asks whether a host whose workers are all down has one of its own addresses, and then treats the directory in the same way. That costs a few status requests before an upload. It misses a client in another network namespace than its machine's workers. `AbsentHolderUploadTest.aDirectoryIsNotUploadedFromAMachineWhoseWorkersAreDown` failed before.
- **Test:** `ListingRulesTest.aForbiddenLocationOfOneHostMayHaveShardsOnAnAbsentOne` failed before.
