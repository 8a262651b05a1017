# A cloned data directory hid the loss of the original machine's shards

**Found by** an independent tester (model), operator's tools.

**Symptom.** A machine was added from an image with a used data directory. The original was lost and removed, and a job completed on 60,000 of 80,000 edges.

**Cause.** A disk id on any host counted as proof that the disk still exists, so that a disk may move.

**Fix.** When workers on two hosts share a disk id and both answer one probe, the leader records the id as cloned. Such an id then counts only on the host of the loss.
Two `UP` states are not enough, since a moved disk can register before its old host is declared down.

**No fix** exists for a clone that never runs beside its original. The cluster sees the same in these histories:

1. Machine A has a shard and dies. Machine B starts from an older image of A's data directory, without the shard.
2. Machine A has no shard and stops. Its disk starts in machine B.

**Tests.** In `LostShardScenarioTest`, `aClonedDiskIsNoEvidenceOfTheOriginalsShards` failed before, and `aDiskMayMoveToAnotherHostWithItsShards` guards the move.
`aCloneThatStartsAfterTheLossIsNoEvidenceOfTheOriginalsShards` is expected to fail.
