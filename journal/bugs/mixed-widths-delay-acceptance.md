# A new dataset without ids counted as an old one with ids

**Found by** an independent tester (model), of the fixes for copies and operation.

**Symptom.** On tight disks, `kmeans --dataset --detach` blocked, and was then refused for the size of ids that the dataset did not have.

**Cause.** An import omitted `encodedIdBytes` if it was 0. The bound of 15916f70 for earlier releases then took blocks of different value widths for ids.

**Fix.** An import always records the value.

**Limit.** A dataset of an earlier release with mixed widths still has the upper bound.

**Test.** `DiskSpaceTest.aRecordedAbsenceOfIdsIsCertain` failed before.
