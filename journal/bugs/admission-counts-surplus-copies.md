# Admission refused a job that fitted without surplus copies

- **Found by:** a developer (model), as the remainder of [an earlier fix](surplus-copies-fill-disks.md).
- **Symptom:** on disks that third copies had filled, a new job was refused for lack of space.
- **Cause:** admission used the free space of the heartbeats, although a running job may evict every copy beyond two.
- **Fix:** admission adds the space that `CopyPlanner` would free, by the same selection that later deletes the copies. Three things follow:
  - Heartbeats say which blocks a worker retains after a rollback. Those copies are neither counted nor selected, since a job would be accepted into space that never comes.
  - A blocked import frees its whole share at once, and not one block in each scan.
  - A job that is not accepted is not refused after 35 s while unselected surplus copies would let it write.
- **Cost, not measured:** a scan of the block table at admission, repeated at most once for each log entry and second. An admitted job first blocks for some seconds, and results lose their third copy meanwhile.
- **Limit:** a heartbeat's free space is up to 1.5 s old, so a third copy of that age counts twice.
- **Test:** `SurplusCopyScenarioTest.aJobThatFitsWithoutSurplusCopiesIsAccepted` failed before. `anImportThatFitsWithoutSurplusCopiesCompletes` covers an import. `copiesThatAreRetainedAfterARollbackAreNotFreeSpace` failed without the heartbeat's field.
- **On processes:** with three copies of a graph and no free space, a `pagerank --rounds 20` was accepted, and completed in 5 s and one attempt.
