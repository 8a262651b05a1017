# A repeated key could create a job without the probe

**Found by:** an independent tester (model), core, by reading. In the simulator, with one of two failure domains down, repeats that raced with `job delete` created new jobs on a stored dataset (P5).

**Cause.** The leader skipped the domain probe and the disk check for a key that had a job, but still proposed the submission. If the deletion applied first, the entry created a job, which is accepted at once on a stored dataset.

**Fix.** A repeat is a read: after it has confirmed its leadership, the leader answers from `JobSubmission.findRepeatedJob`, which the transition also uses. Every proposed submission has passed both checks. That includes a keyed import whose dataset was deleted, which skipped them too.

**Rejected.** Probing for every repeat would refuse a client that only attaches to its job during an outage.

**Cost.** None. A repeat no longer writes a log entry.

**Test:** `RepeatedKeyScenarioTest.aRepeatThatRacesWithTheDeletionOfItsJobIsNotAcceptedOnOneDomain`.
