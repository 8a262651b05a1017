# Frequent losses undid the progress of a graph job

- **Found by:** an independent tester (model), with a worker killed every 4 s.
- **Symptom:** On busy cores PageRank did not end, and its error bound rose again and again.
- **Cause:** A unit whose other slot was vacant had no backup, and few checkpoints committed. A joiner copied the blocks of units that it had taken over after all of its home blocks.
- **Fix:** A third worker keeps such backups, and a lost backup is replaced before any other task. A joiner first copies the units that it owns. Recoveries are no longer checkpoints because of earlier losses.
- **Cost:** The third worker keeps 4 or 8 bytes for each of those vertices. A new owner waits for the claims of its whole group.
- **Test:** `FrequentLossScenarioTest`, `MissingBlockTest.joinerFirstCopiesTheUnitsThatItHasTakenOver`. `RepeatedLossTest.convergesWhileEachWorkerIsReplacedAfter` now limits the rounds, where it required a checkpoint.

[The design entry](../graph-loss-cost.md) has the measurements and the wrong guesses.
