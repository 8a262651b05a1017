# A warm start's id with the other sign failed the job

- **Found by:** an independent tester (model).
- **Symptom:** A graph with an id from 2^63 was refused for "both negative ids and ids above", because its warm start had the id -1.
- **Cause:** The signs of all inputs were merged.
- **Fix:** Each input has its own. If an input may have unmatched ids and its signs differ from the graph's, no id with the highest bit matches. So -1 does not become 2^64 - 1.
- **Cost:** None.
- **Test:** `JobArgumentsTest.anIdWithTheOtherSignIsUnmatched`.
