# `--file-count N` and `--file-count any` each advised the other

- **Found by:** an independent tester (model), before the release.
- **Symptom:** Shards lay behind a link with another target on each machine, and a machine was removed. Both options were refused.
- **Cause:** A count needs [one link target](count-behind-outdated-link.md), and `any` needs [files from after the removal](any-after-removal.md).
- **Fix:** With differing links, the second error names a `_MANIFEST` together with `any`, which completes and still finds a lost shard.
- **Test:** `LocationMeaningScenarioTest.theAdviceForShardsBehindDifferingLinksCompletesAfterARemoval`.

Neither option can be accepted alone, so `.shardsBehindDifferingLinksCanBeReadAfterARemoval` stays expected to fail. Each run has a wrong one with the same listing, up to its names:

| Option | Right run | Wrong run |
|---|---|---|
| `2` | Two hosts' links lead to `volume-0` and `volume-1`. | They lead to `night-2` and `night-1`. One host has deleted night 1, and the other's producer has not run. |
| `any` | The removed machine had no shard. | It had one. |
