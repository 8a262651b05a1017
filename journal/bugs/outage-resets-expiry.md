# Short outages of one pool kept preempted workers registered

- **Found by:** independent tester (model).
- **Symptom:** With two pools and an outage of one every minute, preempted workers had not expired after 5 minutes.
- **Cause:** Every downtime returned to 0 while fewer than two failure domains answered.
- **Fix:** The downtimes pause instead. An election still resets them, which only delays an expiry.
- **Cost:** None.
- **Test:** `WorkerExpiryScenarioTest.anOutageOfTheOtherPoolOnlyPausesTheDowntime`.
