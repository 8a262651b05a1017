# Handing over unread points ignores other jobs' memory

The developers (models) found in a code review that a fast reader can take more points than admission reserved for it. It has never been reproduced, and this attempt only read the code.

A worker gains at most a seventh of its share from each slow neighbor, and only if the job's points need at most 22% of the memory. Admission reserves twice the points.
If the gain still causes an `OutOfMemoryError`, the job restarts alone and without reassignment, accepted or not. `UnreadRuns.allowsUnevenShares` is then false, so the second attempt has
even shares. Another job that gets the error restarts in the same way (`OutOfMemoryScenarioTest.aJobRestartsWithoutReassignment`). So the effect is a restart, which the guarantees allow. Nothing was changed.
