# A sliding window hid an emptied machine

**Found by** an independent tester (model), late fixes.

**Symptom.** One machine lost five daily shards. All then wrote day 5 and deleted day 0, and the job completed on 11,000 of 15,000 edges.

**Cause.** A host that had expired a file counted as a suspect instead of a witness.

**Fix.** Files that are older than all which their host keeps count as expired.

**Test.** `ShardHistoryScenarioTest.findsAnEmptiedHostInASlidingWindow` failed before.
