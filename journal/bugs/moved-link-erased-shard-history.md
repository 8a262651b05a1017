# A moved link erased the listing of its earlier target

**Found by** an independent tester (model), inputs, on the fix of [shard-history-spelling.md](shard-history-spelling.md).

**Symptom.** Two jobs read `current`, a link to `night-1` and then to `night-2`. A backfill of `night-1` then completed without a lost shard.

**Cause.** The coordinators kept one listing for each location's text.

**Fix.** They keep one for each location and real root. Only the newest listing of a location stands for that location. Older ones describe their real roots, so a nightly job's assignment does not carry every earlier night. Listings of earlier releases have no real root, so their logs replay as before.

**Cost.** More listings are kept, within the same 4 MiB.

**Test.** `ShardHistoryScenarioTest.findsALostShardOfTheEarlierTargetOfALink`.
