# Each loss made `--rounds` repeat up to half of an attempt

- **Found by:** an independent tester (model).
- **Symptom:** Nine losses made the job take four times as long.
- **Cause:** Its checkpoints followed the timer of eager jobs, for which each costs an exchange of totals. This job sends totals in every round anyway.
- **Fix:** Each failed attempt divides the first delay by eight, and later delays are a quarter of the age of the attempt.
- **Cost:** More checkpoints are written after a failed attempt.
- **Test:** `CheckpointProgressTest.shortAttemptsRepeatFewOfAFixedCountOfRounds`: 60 rounds took 93 in four attempts, against 146 in six.

On real processes and a loaded machine, in one run each, the job took 4.4 times as long before and 2.3 times after, with a loss every 0.4 of the undisturbed time. Each loss [still ends the attempt](../graph-loss-cost.md#open).
