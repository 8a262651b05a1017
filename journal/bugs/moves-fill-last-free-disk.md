# Moves filled the last free disk

**Found by** an independent tester (model), clock and space fixes.

**Symptom.** Other files filled disk 0 up to 248 MiB into its reserve, and disk 1 up to its reserve. Moves used all 35 MiB of disk 2. After the operator had freed disk 1, a job that needed 8 MiB in two failure domains stayed blocked.

**Cause.** Free space is negative inside the reserve. `CopyPlanner` always relieved a block's fullest holder, although all its blocks together could not make it writable. A target only has to keep as much space as the source, which was no limit.

**Fix.** A disk is unrecoverable if it would stay in its reserve after its host has deleted every block. It is no source of a move. It is also the last choice for a deletion, because it would otherwise take the surplus that a move from the block's other holder has created.

**Rejected, not built.** Comparing sources or targets with the job's required space: that estimate is [too high](replaced-disk-leaves-job-blocked.md), so useful moves would stop.

**A disk that can barely leave its reserve** was still the first source, and filled a small target. Whether the job then completed depended on which blocks moved.
A block's holder in its reserve is now the last choice, which needs no estimate. `SurplusCopyScenarioTest.movesFromADiskThatCanBarelyLeaveItsReserveDoNotFillTheTarget` failed before.

**Cost, not measured.** One more scan of the block table per plan while a disk is in its reserve.

**Test.** `SurplusCopyScenarioTest.noBlockMovesFromADiskThatCannotLeaveItsReserve` failed before. `SimulatedDisk` never reported negative free space, unlike `FileDisk`, so it gained a reserve.
