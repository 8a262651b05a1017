# `run` and `run_job` ignored `accept-lost-shards`

**Found by** an independent tester (model), clients.

**Symptom.** With the accepted machine down, both waited 2 minutes and were refused, while `stagger pagerank` ran at once.
With that machine up but without the input directory, `run` exited with 2.

**Cause.** Both first list the input to identify the job, and `POST /v1/listings` took no options.

**Fix.** The request has `acceptLostShards`, and both clients pass it. With a manifest, the job that accepts a loss replaces the
recorded listing that showed it, so a later listing no longer needs that evidence.

**Tests.** `test_listing_has_the_accepted_lost_hosts` and `LostShardScenarioTest.aListingAcceptsALossThatAnEarlierJobHasAccepted` failed before.
`StaggerClientTest.listingHasTheAcceptedLostHosts` covers the Java client.
