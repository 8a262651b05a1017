# The status counted the copies of workers that it showed as down

- **Found by:** independent tester (model), operator's tools.
- **Symptom:** for up to 10 s after an election, `cluster status` showed a worker `DOWN` and no under-replicated block, so a rolling restart went on too early.
- **Cause:** the worker's state required an answer in this term, but the count of copies used the stored flag.
- **Fix:** both use one predicate, and so do the count of unavailable blocks and the state `DRAINED`.
- **Cost:** after an election, blocks show as under-replicated until their holders' first heartbeats.
- **Test:** `ClusterStatusScenarioTest.aWorkerThatIsDownAfterAnElectionHoldsNoCopy`.
