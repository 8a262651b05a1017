# Surplus copies made an upload fail

- **Found by:** a developer (model), from a lead.
- **Symptom:** With disks full of third copies, a job with an attachment was refused, although the same job without one ran.
- **Cause:** Only attempts reported a shortage of disk space.
- **Fix:** A failed write of a lease counts as a shortage for 5 s if the disks are full, and the client's retry then finds space. It asks for the block and as much again as the lease holds, so that a large upload needs few rounds of deletion.
- **Cost:** None without a shortage.
- **Test:** `SurplusCopyScenarioTest.surplusCopiesYieldTheirSpaceToAnUpload` was expected to fail. No large upload ran on real processes.
