# A drain could end while a block had one live copy

- **Found by:** an independent tester (model), from reading.
- **Symptom:** After an election, an ephemeral worker was permitted to exit although another holder of its blocks had not answered the new leader. `cluster drain` also succeeded when its worker expired, whatever was under-replicated.
- **Cause:** The permit counted copies from the stored state. The command tested only the listed workers.
- **Fix:** The permit waits until every schedulable worker has answered this leader or is down. A worker that has left the list counts like one that is down.
- **Cost:** After an election, a silent worker delays a permit until its failure timeout.
- **Test:** `PreemptionScenarioTest.aNewLeaderCountsNoCopyOfAWorkerThatHasNotAnswered` and `DrainTest` failed before.

A graph import never reports a handover, which is no loss: its leaving worker serves its pieces until the import ends, they get a second holder meanwhile, and repair copies its blocks without waiting for a job.
An earlier exit would only remove a holder, and with machine-local shards the only worker that can repeat a task. That is from reading, and nothing was changed.
