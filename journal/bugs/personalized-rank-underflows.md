# One pause failed a personalized PageRank

- **Found by:** an independent tester (model).
- **Symptom:** A worker paused before its first task, and the accepted job failed with `errorBound NaN and resultScale Infinity`. Near misses took thousands of rounds.
- **Cause:** PageRank's values have no fixed scale, and the teleported rank follows their sum. That sum omits the rank in flight, so each task on the seed's unit shrank all values by 1 - d. Only the root can make the aggregates constant, and it waits for a finite residual.
- **Fix:** A job that accepts constant aggregates uses fresh ones only while their `resultScale` is within a factor of 2 of that of the last counted exchange. Every worker checks that itself, so it holds while the root is paused too.
- **The same mistake elsewhere:** A recovery before the first task certified the initial values, and failed a job whose initial values have no scale. A recovery's undefined certificate now counts as an infinite bound.
- **Cost:** Two more calls of `reduceGlobal` for each reduction of statuses. Speed was not measured.
- **Test:** `IntermediateValuesTest.personalizedRanksKeepTheirScaleDuringAPause` and `.aRecoveryAcceptsInitialValuesWithoutAScale` failed before.

| Rejected, by reading | Why |
|---|---|
| Apply the limit of 12 fresh rounds while a residual is infinite | The root may be the paused worker, and 12 rounds of one busy unit among 30 already underflow. |
| Use fresh aggregates only once every worker has reported again | One straggler would delay them in every ordinary run. |

The first test paused the worker right after its report, and passed: the others then lack its sections and run no task. The pause must follow their first task.
