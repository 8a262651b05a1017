# A restart dropped a graph's values

- **Found by:** a review (model) of the design.
- **Symptom:** One unreadable checkpoint block ended the attempt. After an `OutOfMemoryError`, each added worker returned the job to its last checkpoint, which PageRank usually lacks.
- **Cause:** Every block without a holder restarted the stage, and the leader aborted an attempt for more memory.
- **Fix:** In a job with a tolerance, only that unit starts from its initial values. For more memory, the leader first requests a handover.
- **Cost:** A worker with a nearly full heap delays the restart by up to 30 s.
- **Test:** `CheckpointProgressTest.continuesWithoutOneBlockOfTheCheckpoint`, `OutOfMemoryScenarioTest.aJobKeepsItsValuesWhenItMovesToMoreMemory`.

A new attempt still ignores a checkpoint that is partly unreadable when it starts.
