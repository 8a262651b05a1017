# `cluster remove` called a worker up that `cluster status` showed as down

- **Found by:** an independent tester (model).
- **Symptom:** The two disagreed for seconds after a restore or an election.
- **Cause:** The status needs an answer to the present leader, but the removal read the stored state.
- **Fix:** The removal fails with `UNAVAILABLE` until the worker has answered or is declared down, and clients retry that.
- **Cost:** The command can take up to 8 s longer, after which it names the cause and must be repeated.
- **Test:** `ElectionTimerScenarioTest.aWorkerThatANewLeaderShowsAsDownCanBeRemoved` fails without the fix. Its first version cut the power instead of pausing the worker, and passed without the fix.
