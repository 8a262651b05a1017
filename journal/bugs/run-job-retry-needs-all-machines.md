# With one shard machine down, a repeated `run_job` reached neither its job nor its output

**Found by** an independent tester (model), clients.

**Symptom.** After 2 minutes it raised `REFUSED`, although the job was complete. The client of 83cadd4 succeeded.

**Cause.** `run_job` first listed the input to detect changes, and that listing needed every machine.

**Fix.** For an accepted job, the listing does without the hosts that are down. A listing also gives a digest for each host, and the client compares those of the hosts that answer. Ignoring the refusal would have returned old ranks after a change on a running machine.

**Cost.** The status of a job with shards holds about 25 bytes for each host and input. A change on the machine that is down is seen only once it returns. If that machine had the newest copy of a replicated shard, the call raises `CONFLICT`.

**Test.** `test_retry_compares_the_shards_of_the_hosts_that_are_up` failed before.
