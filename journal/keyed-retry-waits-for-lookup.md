# A repeated k-means command could not attach while one failure domain was up

**Found by** an independent tester (model), clients.

**Symptom.** `kmeans --warm-start OUTPUT --idempotency-key KEY` printed nothing for 60 s, although its job was complete.

**Cause.** The command needed an output lookup, which is a new job, and retried its refusal.

**Fix.** After a refusal, `AlgorithmCommand` builds the request from this machine's centroids, and uses it if it matches the accepted job,
including the digest of the centroids.

**Limit.** A client without those centroids still waits for the lookup, as does `stagger run`. `stagger job result` needs none.

**Test.** `python/tests/test_refused_lookup.py`.

**The limit is open.** With one of two machines stopped, the repeat of a complete run exited with 3, and a keyed k-means command on a third machine was still waiting after 20 s.
Attaching without the listing or lookup was rejected, since it returns the old result for a changed shard or replaced centroids.
Running them with one domain was not attempted: they are jobs, and a lookup returns its centroids as a result, which needs two copies.
`SingleDomainScenarioTest.aListingCompletesWhileOneFailureDomainIsUp` is expected to fail.

**Python has the same limit**, found by an independent tester (model), membership. With one failure domain up, `Client.find_latest_output` raises `REFUSED`,
so a retry of the manual's night never reaches its accepted job. `stagger.find_latest_output` warns instead, and the retry attaches.
That fallback was rejected for the method: it has no key, so a new job could start from an older output once the second domain is back.
`test_latest_output_is_found_with_one_failure_domain` is expected to fail.
