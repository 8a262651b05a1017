# A slow target stalls repair from a healthy holder

- **Found by:** an independent tester (model), on real processes. It is open.
- **Symptom:** With one holder left and a target at 200 kbit/s, a healthy new worker had none of 32 blocks after 75 s. Before e59aea10, it had all after 5 s.
- **Cause:** `SourceWindows` charges every slow copy to the source. The slow target takes both slots, and an overdue copy is given up only after a fast one, which a full window cannot start.
- **Test:** `SlowSoleHolderScenarioTest.aSlowTargetDoesNotDelayRepairToAHealthyOne`, expected to fail.

No fix has been built. One to try: when all copies of a window are overdue, start one more to an untried target, and avoid a target whose last copy was overdue.
e59aea10 stays, because [the bug that it fixed](../slow-sole-holder.md) was worse: at 20 Mbit/s repair never ended, and the holder crashed.
