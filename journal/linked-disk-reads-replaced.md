# A replaced generation is read if real paths differ between hosts (open)

- **Found by:** an independent tester (model), output generations.
- **Symptom:** `data` links to `sda` on two hosts and to `nvme0` on two others. Each pair exports `data/out` alone. While only the first is up, `--init` uses the replaced centroids.
- **Cause:** a publication records the hash of one host's real path. `MissedPublications.findReplacement` compares it with that of the reader's.
- **Fix:** not attempted, for lack of time. Each reader would have to resolve the locations of up to 1,000 publications, and a link that was retargeted since must not mark another output as replaced.
- **Test:** `OutputAsInputScenarioTest.aLookupSkipsAReplacedGenerationAtAnotherRealPath` is expected to fail.
