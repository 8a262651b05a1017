# `--init` through a link on the client's machine read a replaced generation

- **Found by:** an independent tester (model), lookups.
- **Symptom:** only the client's machine has `latest -> topics`, and it has missed an overwrite. `--init latest` starts from its replaced centroids, with exit code 0.
- **Cause:** the client looked up only the link's name, which the other machines lack.
- **Fix:** `InitialCentroids` also looks up the real path, and takes the later export.
- **Rejected, not built:** only the real path, which [may differ between machines](linked-disk-reads-replaced.md).
- **Cost, not measured:** a second lookup job if the path has a link.
- **Test:** `WarmStartsTest.looksUpTheTargetOfALinkThatOnlyTheClientHas`.
