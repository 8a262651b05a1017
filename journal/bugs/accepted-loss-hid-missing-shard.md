# `--accept-lost-shards` hid a missing shard on S3

**Found by** an independent tester (model), clients.

**Symptom.** With any host name in the option, a job completed on two of three objects named `part-N-of-00003`.

**Cause.** The presence of the option turned off the check of the names, and the client sets it on every input of the job.

**Fix.** The check is skipped only for input on the machines' own disks, and only if an accepted host is lost, absent or without a file,
or if an earlier job has read exactly these files. The last case keeps a repeated job working after its listing has replaced the evidence.

**Limit.** The names do not say which machine had a shard. [accepted-host-excused-other-hosts.md](accepted-host-excused-other-hosts.md) narrows this to shards that no job has listed.

**Test.** `LostShardScenarioTest.onlyTheLossOfTheAcceptedHostExplainsAGapInTheNames` failed before.
`anAcceptedEmptyHostDoesNotExplainTheMissingShardOfAnotherHost` and
`anAcceptedAbsentHostDoesNotExplainTheMissingShardOfAnotherHost` show the limit, and are expected to fail.
