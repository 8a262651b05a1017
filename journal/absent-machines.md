# One absent machine does not stop the night

On 800 machines one is nearly always down. Each case below stopped a nightly at 637f048, and 0752c34 fixes them. Their tests fail at 92156a4. The test of back-pressure, which floods a healthy leader, fails at 637f048.

## Admission

An accepted job waited until enough workers were back to hold it, so with three of four machines it waited for ever, and so did every later job. The wait protected nothing: without a restart the same job carried on with two workers.

| Option | Outcome |
|---|---|
| Wait two minutes, then run | Not built. It only delays the same outcome. |
| Fail the job | Not built. It breaks P4. |
| Let later jobs overtake | Not built. It frees the queue, and not the job. |
| The earliest job never waits for memory, and later ones yield | Chosen. One rule replaces the separate ones for data and models. |

The estimate now grows once the real counts are known. Under the old rule, two running imports would then each have waited for the other. Yielding removes that deadlock.

The first version made a k-means job yield twice: three attempts where two suffice. The guess was that it yielded before its own model was reported. Preventing that changed nothing. The log showed that a second worker's larger model was dropped while the entry for the first was in flight.

A graph is admitted with room for the largest failure domain. That costs a quarter of the memory on four machines, and 0.1% on 800. With two domains nothing is reserved, because a job then waits for the lost one. A stored graph needs no such room, so that it still runs while a machine is down.

A k-means job is accepted only when its model is known to fit, which takes one more log entry off the critical path. The cost: `--detach` on a stored dataset returns when the job has started, and not when it is queued.

One test was worthless at first. It restarted three workers at once, while the dead fourth still counted as answering, and so passed without the fix. It now waits until all are declared down.

## Replacing an output on the workers' disks

| Option | Outcome |
|---|---|
| Wait for every machine | The old rule: exit 1 after two minutes. |
| A new subdirectory for each export | Not built. It changes every reader's path. |
| A generation in each output, and deletion on return | Chosen. |

The coordinators announce a generation only after its final commit, so a worker on a shared directory never finds the current output stale. A worker deletes only generations that this cluster has written at that path, and never an output without one. It renames before it checks again, since another worker of the machine may be publishing.

## A restart with four of five coordinators

Three of five hold each committed entry, so any four have two copies, and one of those may be old. Applying that at once would have given up something: two old disks were covered when all five answer. So the rule applies only after the fifth has been silent for 5 s. Three coordinators cannot do this: two of them have one copy, which may be the old one.

## A refused connection

A firewall's REJECT looks like an exit. A live worker reopens its control connection at once, so the leader now waits 200 ms for that before it believes a refusal. That adds 200 ms to the recovery from a crash. Ignoring refusals would have added 10 s.
