# A recomputation changed the key of the job that reads its output

**Found by** an independent tester (model), operator.

**Symptom.** The second job of a run read the first one's output on the workers. After the first result had expired, a repeat ended with "already exists".

**Cause.** Each run rewrites such an output, so the reader's key had the writer's job id instead of the files' times. A recomputation has a new id.

**Fix.** The key has `ExportTarget.describeResult`: the writer's key without the attempt number, its counts and inertia, and its warm start if the result depends on it.
The recomputation of a reader no longer compares the modification times of a warm start that its key identifies in this way.

The writer's key alone was rejected: it omits a dated warm start, so a reader would keep a stale output after `--overwrite` had changed the writer's.

**Limit.** A `submit` job still counts by its id, since a user's algorithm may compute another result from the same inputs. Its reader then needs `--overwrite`.

**Tests.** `RepeatedExportTest.aChainedJobChangesOnlyWithTheResultThatItReads` and `aChainOfWarmStartsIsRecomputedWithoutOverwrite` failed before.
