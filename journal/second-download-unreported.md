# A download was reported only if it replaced an original `_GENERATION`

- **Found by:** a developer (model), as a limit of [the record of downloads](bugs/download-on-absent-host.md).
- **Symptom:** on four machines with separate disks, a download replaced an earlier download, a deleted part, a copy or a `--local` output at the path of an output on the workers.
  After that machine's crash, `--init` elsewhere used the older centroids with exit code 0, in all four cases.
- **Cause:** the client took the generation and its own host from the replaced directory, and reported nothing without them.
- **Fix:** `DownloadReporter` also asks the leader for the path's generation, and reports the higher one. If the directory names no host, it reports those of the workers' hosts that resolve to its machine.
  No log entry, transition or file changes. All four cases are now refused while the machine is down, and use the download once it is back.
- **Rejected, not built:** keeping the replaced generation in the download. That misses a deleted part and a machine that was absent from the export, and adds a file to outputs.
- **Cost, not timed:** one read request before a client publishes at a local path. At the path of a generation, also the cluster's status, one name resolution for each host, and a log entry.
- **Limits, by reading:** without an original `_GENERATION`, nothing is reported if the leader has no record of the path, or if no worker's `--host` resolves to an interface of the client, as behind NAT.
  A download of the generation's own job after a recorded one still refuses `--init` while its machine is down.
- **Tests:** four cases of `DownloadReporterTest` failed before. `ReplacingDownloadScenarioTest.aSecondDownloadOnAnAbsentHostOutdatesTheGeneration` imitated the client, which sent nothing. It now sends the client's requests, with the same assertion.

## Open: `--local` and an earlier release's client

Take two histories in which machine M exports its part of generation G, and its workers stop. In the first, `--local --overwrite` then replaces the directory on M. In the second, nothing happens.
`--local` needs no address or credentials of a cluster, and must work offline, so every running node has the same state and messages in both.
`--init` must avoid G in the first, and use G in the second (`OutputLookupScenarioTest.readsTheHighestGenerationWhileAMachineFails`). No implementation does both.
A worker that watches its outputs would not help, since it is down before the replacement.

An earlier release's client does send requests, but they name only a staging directory with a random name beside the output. Its downloads to `PARENT/out` and `PARENT/other` look the same.
Treating both as replacements would refuse valid warm starts from every output in `PARENT` after one crash.

## A download of the same result after such an output

A download of G's own job was [not recorded](bugs/same-result-download-blocks-night.md). After its machine's crash, the lookup took an older, unreported output of another machine.
It is now recorded with `has_same_result`, which advances G's time instead of replacing G. No release's log has such entries. These records count towards the limit of 1,000 downloads.
`ReplacingDownloadScenarioTest.aDownloadOfTheSameResultOutdatesAnUnreportedOutput` and a script on four machines failed before, and pass.
