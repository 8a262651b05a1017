# A blocked `pagerank --rounds` computed every round again

- **Found by:** a tester (model) of [the deletion of surplus copies](surplus-copies-fill-disks.md).
- **Symptom:** a sole job whose result found no space was suspended after 35 s. It has no checkpoint, so it repeated all rounds, and did so again for as long as the disks stayed full.
- **Cause:** the leader assumed that a job maps every lost copy of its input. A graph job decodes its blocks and keeps no mapping, unless a worker exceeds its memory budget. A lost copy also stays in the heartbeats after the suspension.
- **Fix:** each worker reports the length of the deleted blocks that the job's cache still maps, and only that suspends a sole job. A streamed graph partition now keeps its mapping in that cache too.
- **Rejected, not built:** weak references to the mappings. They are exact, but depend on the garbage collector, so a simulation would not repeat.
- **Limit:** a job that does map a deleted copy is still suspended once, as is one behind which others wait.
- **Test:** `SurplusCopyScenarioTest.aJobThatMapsNoDeletedCopyKeepsItsAttempt` failed before. `aJobIsSuspendedIfDeletedCopiesKeepTheirSpace` still covers k-means.
