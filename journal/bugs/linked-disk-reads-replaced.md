# A replaced generation is read if real paths differ between hosts

- **Found by:** an independent tester (model), output generations.
- **Symptom:** `data` links to `sda` on two hosts and to `nvme0` on two others. Each pair exports `data/out` alone. While only the first is up, `--init` uses the replaced centroids.
- **Cause:** a publication records the hash of one host's real path. `MissedPublications.findReplacement` compares it with that of the reader's.
- **Fix:** a host that has missed a publication also resolves the location that the export named, which is the directory that it would have replaced.
- **Cost, not measured:** while a host is absent, a reader resolves up to 1,000 paths. If a link is retargeted to an older output whose running holders all missed the export, that output counts as replaced until the absent hosts return. That is a refusal, not a wrong answer.
- **Test:** `OutputAsInputScenarioTest.aLookupSkipsAReplacedGenerationAtAnotherRealPath` failed before.
