# A job with few partitions blocked a preemption notice

- **Found by:** an independent tester (model).
- **Symptom:** All of a job's workers outside one failure domain were leaving. They stayed `DRAINING` beside idle replacements, and exited with 143 after 2 minutes.
- **Cause:** A leaving slot is kept for two reasons: a unit has no staying slot, or the staying slots span one domain. Only the first forced a new grid. The second relied on the switch being worthwhile, which it never is for a job with no more partitions than workers.
- **Fix:** Both reasons force a new grid.
- **Cost:** Such a job restarts from a handover, without its blocks being copied first.
- **Test:** `PreemptionScenarioTest.aJobWithFewPartitionsMovesToTheReplacementOfAPool` failed before.
