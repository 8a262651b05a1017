# Known limits of the coordinators that lie outside the promises

Each was recorded by a developer (model), and examined again by reasoning. Three coordinators are promised to tolerate one failure, five two, and one a restart.

| Limit | Why it stays |
|---|---|
| `--force-vote` can lose committed entries. | It exists for a majority that is gone, and the entries may have been on those disks alone. Nothing can recover them. The alternative is the default: no leader. |
| A sole coordinator does not survive the loss of its disk, nor a local cluster that of its machine. | There is no second copy. The guarantees exempt both, and three coordinators on separate machines survive it. |
| With one of three down, a second that restarts leaves no leader. | Two failures. The restarted disk may be an old copy that lacks an entry which it committed with the absent one. The two that answer are then identical to a pair that lacks nothing; `RatisLogTest.oldDiskAndLaggingPeerCannotElectALeaderThatLacksACommittedEntry` builds that state. The same holds if the third stops right after the comparison with the longest log, since its last entry may be committed. |
| Losing the leader's disk while a replacement joins leaves no leader. | Two of three disks are lost, since the replacement is not `UP` yet. The remaining one may lack committed entries. |

The first two used to spread: the lost history's [ids were reused](bugs/ids-reused-after-rollback.md), and a reinstalled sole coordinator had [every block deleted](bugs/rolled-back-metadata-deleted-blocks.md).
Both are fixed, so a backup of the metadata now brings back what it names.
