# A job was accepted on disk space that an ended job had taken

**Found by** an independent tester (model), clients.

**Symptom.** A dataset import completed while a k-means job read its input. The job was accepted, and then waited with "the disks are full".

**Cause.** Admission compares with the free space at the job's listing, and subtracted only the reservations of active jobs.

**Fix.** It also subtracts the growth of the stored datasets and results since the listing, without the blocks that were committed by then.

**Limit.** If an operator frees space after such a job has ended and before the import does, those blocks count twice, so a job that barely fits is refused until it is submitted again.

**Test.** `EndedJobAdmissionScenarioTest`, with a result that fits and one that does not.
