# A replaced generation was read while the hosts of the current one were down

- **Found by:** a developer (model), as a limit of [the output lookup](warm-start-from-client-disk.md).
- **Symptom:** two exports to one path ran on disjoint machines, and only those of the first were up. `--init` used the replaced centroids, and a job read the replaced table if it had a `_MANIFEST`.
- **Cause:** readers compared only the generations of the workers that were up, although the coordinators record the current one.
- **Fix:** while a host is absent, an assignment lists each publication that a member's host has missed and an absent host may have. That member marks its lower generation as replaced.
  If every holder of the highest visible generation has marked it, a job waits for the absent hosts, and a lookup reports the recorded generation without centroids or `job.json`.
- **A user can still choose the older output.** A copy is not marked, nor is a directory on a host that took part in the publication. Removing the absent machines, or `--accept-lost-shards`, also ends the wait.
- **Rejected, not built:** refusing every generation below the recorded one, since the record outlives a deleted output and a lost machine.
- **Cost, not measured:** those readers now wait or fail. While a host is absent, an assignment has up to 1,000 more entries.
- **Limits:** the coordinators record 1,000 paths. [A later fix](deleted-generation-hides-night.md) covers hosts without a generation. A PageRank warm start to a tolerance goes on, since it changes only the time.
- **Tests:** `OutputAsInputScenarioTest.aLookupSkipsAReplacedGenerationWhileTheHostsOfTheHighestAreDown` and `aJobRefusesAReplacedGenerationWhileTheHostsOfTheHighestAreDown` failed before. The three tests after them cover the user's choice.
