# A follower waited 100 s for a paused leader

**Found by** an independent tester (model), as a lead.

**Symptom.** A forwarded request stayed unanswered although another coordinator led.

**Cause.** Only the response timeout ended the wait.

**Fix.** The follower answers `OUTCOME_UNKNOWN` once it knows another leader. It does not forward again, because the first may have applied the request.

**Test.** `StalledPeerTest.aFollowerStopsWaitingForAPausedLeaderAfterAnElection` timed out before.
