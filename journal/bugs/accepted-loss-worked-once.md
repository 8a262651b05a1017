# With a manifest, `--accept-lost-shards` worked for only one job

**Found by** an independent tester (model), clients.

**Symptom.** The second job with the same input and option failed with "the input lacks 1 of the 3 files in its _MANIFEST".

**Cause.** The first job replaced the stored listing that showed the loss, and only a listing job could pass without that evidence.

**Fix.** A job passes if an earlier job has read exactly these files and the option names a host of the cluster. The wider rule for listings was rejected: there any host without files excuses a gap, even one that no job has accepted.

**Superseded.** This let the second job name any host. See [accepted-host-excused-other-hosts.md](accepted-host-excused-other-hosts.md).

**Test.** `AcceptedLossScenarioTest.aSecondJobAcceptsTheSameLoss` failed before.
