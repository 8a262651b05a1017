# A follower answered an oversized JSON body with 504

## Symptom

An independent tester (model), clients, sent 9 MiB to a follower's `POST /v1/jobs`, and got `OUTCOME_UNKNOWN` instead of 413.

## Cause

The follower read every body with the 64 MiB limit of blocks. The leader closed the connection while the follower wrote.

## Fix

`PeerRequests` applies the limit of the route before it forwards. Passing on the leader's status would not suffice, since that response is lost.

## Cost

None.

## Test

`ApiServerTest.followerRefusesABodyAboveTheLimitOfItsRoute`, and `followerForwardsABlockAboveTheLimitOfJson` for uploads.
