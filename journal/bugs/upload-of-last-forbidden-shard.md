# The client uploaded its shard while the other holders were down

- **Found by:** a review (model) of the documents and the journal.
- **Symptom:** Shards lay outside the allowed roots, and only the client's machine was up among their holders. The job succeeded on that machine's shard.
- **Cause:** It took two answering hosts with separate directories to raise doubt, and no mounts are recorded outside the roots.
- **Fix:** While a host is absent, a forbidden location on the own disk of exactly one host gets the error that makes both clients ask for evidence, or wait. A network file system, or the same directory on two hosts, is still uploaded at once.
- **Cost:** While a machine is down, a directory without evidence in a local home directory of a worker's machine needs `--upload always`.
- **With the client's own worker absent,** no answering worker has the path, and the cluster sees an upload from a laptop. The first fix let the client look for its own address among the hosts that are down. Two independent testers (model) defeated that: with `127.0.1.1` in `/etc/hosts`, and with a network cut, in which the workers stay `UP`. Now the attempt decides alone: while any host is absent, a path that it is not known to share gets that error.
- **Cost of that:** While any machine is absent, drained or expired, a directory or glob without evidence waits for it, and then needs `--upload always` or `--file-count N`, even from a laptop. One file is uploaded at once, and Python states the count of a list of files.
- **Test:** `ListingRulesTest.aForbiddenLocationOfOneHostMayHaveShardsOnAnAbsentOne` and `.aLocationOutsideAllAllowedRootsMayHaveShardsOnAnAbsentHost` failed before.
