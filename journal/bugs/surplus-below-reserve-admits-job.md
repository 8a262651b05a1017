# Admission counted surplus copies that only restore the reserve

**Found by** an independent tester (model), of the fixes for copies and operation.

**Symptom.** Other files had filled the disks into their reserve. A job was accepted, every result lost its third copy, and the job still waited for space. Moves to an empty disk freed only 6 MiB in 70 s.

**Cause.** A heartbeat reported 0 free bytes however much of the reserve was used. b1c603a9 added the surplus copies to that 0, for admission and for moves.

**Fix.** The heartbeat's value is signed. Admission clamps each machine's sum, and the status clamps what it shows.

**Test.** `SmallFileSystemTest.freeSpaceIsNegativeInsideTheReserve` failed before.
