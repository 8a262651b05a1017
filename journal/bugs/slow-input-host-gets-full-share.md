# An excluded host that an import needed got a full share of it

- **Found by:** a developer (model), on 25 separate machines.
- **Symptom:** A host with 10 Mbit/s alone had 2 of 400 files. PageRank's import waited 85 s for it. k-means restarted its import whenever the host was declared down, and did not end.
- **Cause:** An excluded worker that could not be left out was a member like any other. Link tests also timed out behind its copies, which delayed an exclusion.
- **Fix:** The import restricts it to the files that only it has. See [the design](../slow-sole-holder.md#imports), which also has the failed attempts.
- **Cost:** An import restarts once for an exclusion that lasts.
- **Test:** `SlowInputHostScenarioTest` and `SlowSoleHolderScenarioTest.aLinkThatIsFullOfBlocksIsExcludedWithinSeconds` failed before.
