# A job excluded one of the only two workers that held its model

- **Found by:** an independent tester (model), from reading. A developer (model) reproduced it in the simulator.
- **Symptom:** With two large and two small workers, and a cut between the large ones, an accepted k-means waited "for larger workers" although the small ones could relay.
- **Cause:** `ExclusionPolicy` counted workers that are too small for the model among the failure domains that remain.
- **Fix:** It leaves them out of that count.
- **Cost:** Such a job keeps a slow worker.
- **Test:** `UndersizedExclusionScenarioTest` failed before.

**Open, from reading.** `DiskShortagePolicy` counts the space of excluded workers, so a job on full disks may restart every 35 s without getting them. Nothing was tried.
