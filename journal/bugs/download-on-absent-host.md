# `--init` read an export that a download on an absent machine had replaced

- **Found by:** a developer (model), as a limit of [the order of downloads and exports](init-reads-replaced-download.md).
- **Symptom:** a download overwrites one machine's part of an output on the workers, and that machine stops. `--init` elsewhere starts from the older export, with exit code 0.
- **Cause:** only that machine's disk recorded the download.
- **Fix:** before a client replaces a directory that an export on the workers has published, it sends that generation and its own export time to the coordinators.
  While its host is absent, a lookup of centroids then needs a download of at least that time, and otherwise reports that it lacks them.
- **Wrong guess:** the earlier entry held that the coordinators cannot tell whether a client's path is the workers' path. The `_GENERATION` and `_INODE` in the replaced directory tell that.
- **Cost, not measured:** one log entry for such a download, which now waits for a leader before it publishes. If it then fails or is deleted, `--init` is refused while [its host](deleted-download-blocks-night.md) is absent, until the next export.
- **Open:** `OutputLookupScenarioTest.skipsAGenerationThatADownloadOnAnAbsentHostHasReplaced` wrote the download directly to a disk and stopped its host in the same instant.
  No other node's state differed from that in `readsTheHighestGenerationWhileAMachineFails`, which demands the opposite answer, so no implementation passes both.
  That is still the state after `--local` or an earlier release's client, so a second reader (model) restored the test, as expected to fail.
- **Tests:** `OutputAsInputScenarioTest.aLookupSkipsAGenerationThatADownloadOnAnAbsentHostHasReplaced` has that scenario with the client's request.
- **Not tested at first:** the real client followed by the refusal. In an attempt on a local cluster the download succeeded, but `--init` was not refused: all workers have one host, so none is absent.
- **Later runs on four machines with separate disks:** a developer (model) replaced one machine's part with another job's centroids, and killed that machine. After one download, `--init` was refused.
  After `--local --overwrite`, and after a second download over one of the exported job, it used the older centroids with exit code 0.
- **Second fix:** [every download on a worker's machine is now reported](../second-download-unreported.md). That entry also has the proof for `--local`.
