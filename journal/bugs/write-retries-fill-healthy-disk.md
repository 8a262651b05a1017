# Retries of a block write filled the last disk with space

**Found by** an independent tester (model), core.

**Symptom.** Three machines had 6 workers each. While only one had free space, it got 6 copies of each block of a result. An accepted job then still waited for space after a second disk had its own back.

**Cause.** Each retry drew other spare workers, and succeeded on one more worker of that machine. No manifest names those copies, so nothing deleted them as surplus.

**Fix.** A failed write reports the workers that have stored a copy, and its retries prefer them to the spares. A worker confirms a copy that it has without writing it again.

**Rejected.** Fixed spares would never reach a worker with space. A growing list would ask every full worker twice a second.

**Test.** `WriteRetryScenarioTest.theOnlyMachineWithSpaceGetsOneCopyOfEachBlock` failed before.
