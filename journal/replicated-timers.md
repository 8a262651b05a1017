# The leader replicates its timers

## Problem

Four timers lived only in the leader's memory, each with its own rule for a new leader.

| Timer | After an election | Effect |
|---|---|---|
| A host's downtime, and a job's wait for it | Restarted | Elections less than 2 minutes apart delayed a job without limit. |
| An ephemeral worker's downtime | Restarted | Such elections prevented its expiry. |
| A job's age, with most hosts down | Restarted for up to 2 minutes | The deadline ended late, and an overdue job could complete. |
| A job's age, otherwise | Taken from wall clocks since the submission | A step of most clocks at any time of the job ended it early. |

## Design

`TimerRecorder` commits one `TimerRecord` whenever a timer is 2 s ahead of the stored one. The entry replaces the record, and no transition reads it, so stored logs keep their outcomes. A restore clears it, because a worker that was down at the backup may have returned since.

Waits count only time under a leader. `WorkerDowntimes` is now the one downtime for both expiry and absent hosts, and counts only while two failure domains answer. So hosts that return late from a stop of the whole cluster keep the rest of their 2 minutes.

Deadlines count real time, so a new leader must add the time since the record. The record samples the wall and monotonic clocks of the workers on 8 hosts.

| Evidence | Used when |
|---|---|
| The recorded age | Always, as a lower bound |
| The monotonic clock of a sampled process | One of them answers. No step affects it. |
| The lower median of the hosts' wall clocks | None does, and most hosts have answered, stages can start, or 2 minutes have passed |

A job with a deadline does not complete while its age is uncertain.

## Rejected, not built

- **One cluster clock that jumps over an outage.** The jump would also age the jobs submitted and the workers declared down since the election, and would end the wait for every host after a long stop.
- **The leader's time in each directive, echoed by the workers.** Any worker could then measure the outage, but one that was cut off for long would carry the time of a leader that a later one has corrected.

## Cost

One small log entry every 2 s while a job has a deadline, for 2 minutes after a worker goes down, and for 15 after an ephemeral one does. An idle cluster writes none. A wait loses up to 2 s and the time without a leader in each election. Nothing was timed.

## What remains

- If every sampled process restarts, and most clocks step during that outage, no evidence tells the step from the outage.
- While the coordinators and most hosts have been down together and fewer than two failure domains have returned, a job can fail up to 2 minutes late. It cannot run or complete meanwhile.
- The 10 minutes of an idle lease, and the 35 s before a disk shortage is resolved, still restart with an election.
