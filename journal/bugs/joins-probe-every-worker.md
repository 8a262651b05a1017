# Joins on one host took a quadratic number of probes

**Found by:** `bin/benchmark scale` at 7384deed, on 32 cores.

**Symptom:** 250 workers on one machine took 166 s to start, against 18 s in 9d369297. 500 did not start within 200 s, and with 1,000 a coordinator ran out of
file descriptors. Machines with one worker were not affected.

**Cause:** a worker with a new disk may be on a replacement machine, so the leader probed every other worker of its host, with a TLS handshake each.
With 100 workers on 4 cores, the leader held 3,967 descriptors. The memory guard was the first suspect, but had 13 of the workers' 192 CPU seconds.

**Fix:** the first join of a burst probes at once, and the last one after 2 s without a join.

**Test:** `MembershipScenarioTest.burstOfJoinsOnOneHostTakesFewProbesAndStillDetectsAReplacement`.
