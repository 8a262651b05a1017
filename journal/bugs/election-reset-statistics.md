# An election erased a job's statistics

## Symptom

An independent tester (model), clients, killed the leader 13 s after an import had ended. `networkBytes.import` became 0 in the status and in `job.json`.

## Cause

`JobActivity.sumStatistics` summed only the reports that this leader had received. Ended attempts and dead workers send none.

## Fix

The sum uses each worker's last statistics of each attempt, which the stored history restores. That history had only those of the iteration, and now
also has those of the other stages.

## Cost

One more field in the stored history, with an entry for each worker and attempt. A history of an earlier release restores only the iteration. An election
still loses what ended attempts and dead workers reported in the last 10 s.

## Test

`JobActivityTest.newLeaderKeepsTheStatisticsOfEndedAttemptsAndDeadWorkers`.
