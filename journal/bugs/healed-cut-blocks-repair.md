# A recorded cut outlived the cut, and stopped repair

- **Found by:** independent testers (models), in three scripts.
- **Symptom:** After a healed cut between all workers, repair and handovers copied nothing for 10 minutes, and a second lost disk gave `DATA_LOST`. A cut that had shrunk to one pair, or a new machine that reached both sides, left jobs without relays.
- **Cause:** A cut without a survey was never probed. Any other stayed whole while one sampled link failed. Repair rejected every target behind a cut.
- **Fix:** A block that is not durable and has no other target tries the idle targets behind a cut. A cut that accepts connections is probed with a payload, and ends like any other. A cut of which one link connects twice while another fails is surveyed again and replaced. The checks take the workers in turn.
- **Cost:** A check of a cut without a survey sends 16 KiB through the leader for each direction, every 5 s. A link that is silent for another reason than lost packets can block a job again after 30 s instead of 10 minutes.
- **Test:** The four tests of `ChangingCutScenarioTest` failed before. The testers' scripts pass on real processes, one run each: repair took 1 s, and the job with the new machine 29 s.

The first idea was the existing echo test of degraded workers. Relays carry its messages, so it would pass across a cut. The second hop of a relayed message is always direct, so the leader instead has the source relay a probe to the target, which needs no change to workers.
A link that drops only large packets was not run against the new probe.
