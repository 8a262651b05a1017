# Exports and listings evicted the records of listed jobs

- **Found by:** independent tester (model), operator's tools.
- **Symptom:** after 1,000 listings a cancelled job was unknown, and its idempotency key ran a second job.
- **Cause:** retention counted auxiliary jobs in the same 1,000 records.
- **Fix:** each kind keeps 1,000 records. A field of `EndJob` selects the rule, because a key that an old log had freed must stay free on replay, or all later ids would shift.
- **Cost:** up to 1,000 more records in the replicated state, and a new log field.
- **Test:** `ClusterStatusScenarioTest.listingsDoNotEvictTheRecordOfAListedJob`.
