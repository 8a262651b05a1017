# A repeated k-means command could not attach while one failure domain was up

**Found by** an independent tester (model), clients.

**Symptom.** `kmeans --warm-start OUTPUT --idempotency-key KEY` printed nothing for 60 s, although its job was complete.

**Cause.** The command needed an output lookup, which is a new job, and retried its refusal.

**Fix.** After a refusal, `AlgorithmCommand` builds the request from this machine's centroids, and uses it if it matches the accepted job,
including the digest of the centroids.

**Limit.** A client without those centroids still waits for the lookup, as does `stagger run`. `stagger job result` needs none.

**Test.** `python/tests/test_refused_lookup.py`.

**One failure domain, found later.** With one of two machines stopped, the repeat of a complete run exited with 3.
An independent tester (model), membership, found that Python's `Client.find_latest_output` raised `REFUSED`, so a retry of the manual's night never reached its accepted job.
Attaching without the listing or lookup was rejected, since it returns the old result for a changed shard or replaced centroids.

**Fix.** A listing, and a lookup without centroids, store no block, so they run in one domain (`FailureDomainProbe.getMinDomainCount`).
That is safe since [a lookup reports the outputs of absent hosts](deleted-generation-hides-night.md). A listing that needs an absent host is still refused within 10 s.

**Cost, not measured.** A new `run` in one domain is refused after its listing instead of before it.

**Tests.** `SingleDomainScenarioTest.aListingCompletesWhileOneFailureDomainIsUp` and `test_latest_output_is_found_with_one_failure_domain` failed before.

**Open.** A lookup returns centroids as blocks, and the writer, the commit rule and the completion each require two copies. An exception to those was not attempted, since they guard every result.
So a repeated k-means without local centroids, and a `run` with a k-means warm start, still need two domains. `aLookupOfCentroidsCompletesWhileOneFailureDomainIsUp` is expected to fail.

A tester (model) of lookups found two more such repeats, and a developer (model) reproduced them with one of four workers up. A PageRank on shared files attached in 2 s.
On machine-local shards, `run` exited with 3 after 6 s, because its listing needs the absent hosts. With `output-on-workers` it attached, and was still retrying the refused export after 45 s.
The export is [fixed](repeats-after-removal-and-outage.md), and the listing [cannot be](../repeat-identity.md#a-repeat-that-no-rule-can-accept).
