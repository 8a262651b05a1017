# Two accepted jobs held each other's disk space

- **Found by:** independent tester (model), runtime.
- **Symptom:** two k-means jobs that each fitted alone were accepted together, and took turns for ever with "the disks are full".
- **Cause:** each job was compared with the free space from before both imports. A suspended job keeps its committed input, so no result fitted.
- **Fix:** a job that passes the check reserves its input and result until it ends. Another import must fit beside those results, and beside the inputs that were not yet committed when it was listed. Otherwise it is refused with the numbers.
- **Rejected:** waiting before acceptance. The waiting import would hold its blocks, so it would also have to restart.
- **Cost:** blocks that the other job had written before the listing count twice, so on nearly full disks a job can be refused although it would just have fitted. Reservations are in the leader's memory and cover only jobs that import their input. After an election, or for jobs on stored datasets, the [wait](imports-filled-the-disks.md) remains.
- **Test:** `DiskShortageScenarioTest.oneOfTwoJobsIsRefusedIfNoResultFitsBesideBothInputs`.

One simulated run with an election between the two submissions did not reproduce a circular wait, so that gap is a lead and has no test.
