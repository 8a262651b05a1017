# A repeated run is refused if a job names an earlier job's output through a link (open)

**Found by** an independent tester (model), outputs.

**Symptom.** A job's `teleport`, or its `warm-start` with `rounds`, is a link to an earlier job's output on the workers. An unchanged repeat exits with 2, "already exists". Naming `LINK/ranks` works.

**Cause.** The run's listing includes `job.json`, which the job omits. Each export writes its own submit time there.

**No fix was built.** A listing does not know whether its location holds vertex values. Omitting `job.json` from every listing could hide a change of an input that does read that file. The listing request needs a field for the input's role.

**Test.** `RepeatedCommandTest.runSkipsAJobThatNamesARewrittenOutputByALink` is expected to fail.
