# Long string ids failed an import instead of being refused

**Found by** a reader (model) of the code, as a lead.

**Symptom.** 205 MB of distinct 1 KB ids on three `384m` workers passed admission, and the job failed with exit code 1 and an `OutOfMemoryError`. Half as many completed. The job was never accepted, and no worker exited.

**Cause.** Admission expects twice the input's size. Sorting and merging distinct text holds more copies than that, and the input's size does not show how much of it is distinct.

**Fix.** A job that runs out of memory twice before acceptance is refused, with the heap's size. The leader still reports an accepted job's error as a failure.

**Rejected.** A larger factor, which would refuse the usual graph whose URLs repeat.

**Cost.** The refusal comes after two attempts. The import needs as much memory as before.

**Test.** `OutOfMemoryScenarioTest.aJobThatIsNotAcceptedFails` now asserts the refusal, and failed before. `JobFailuresTest` asserted that a worker reports no refusal, to protect accepted jobs; `anAcceptedJobThatFailsIsNotReportedAsRefused` asserts that of the job itself.
