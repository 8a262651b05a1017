# A wiped worker kept the generation that it had missed

**Found by** an independent tester (model), on the fix of [a new worker's deletions](added-worker-deletes-output.md).

**Symptom.** A machine missed an `--overwrite` and returned with empty data directories. Its older parts stayed, which 83cadd4 deleted.

**Cause.** Only a worker's own record said that it had missed an export.

**Wrong guess.** A wiped worker seemed to have the same evidence as a new one beside a restored output. The leader knows more: which hosts the export lacked, and [which generations it replaced](parent-restored-while-worker-is-down.md).

**Fix.** The publication records its absent hosts. A worker without a record deletes a replaced generation if its host is among them.

**Cost.** Two protocol fields. A machine whose workers were removed before the export, or that is wiped and changes its address, still keeps its lower generation.

**Test.** `StaleOutputsTest.aWipedWorkerDeletesTheOutputThatItMissed` was an expected failure. Simulated workers store no record, so `AbsentHostScenarioTest.anOutputIsReplacedWithoutAHostThatDeletesItsStalePartsOnReturn` covers the leader's side.
The case also failed before, and passes now, on three machines of three workers.
