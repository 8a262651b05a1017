# A repeated run is refused if a job names an earlier job's output through a link

**Found by** an independent tester (model), outputs.

**Symptom.** A job's `teleport`, or its `warm-start` with `rounds`, is a link to an earlier job's output on the workers. An unchanged repeat exits with 2, "already exists". Naming `LINK/ranks` works.

**Cause.** The run's listing includes `job.json`, which the job omits. Each export writes its own submit time there.

**Fix.** A run's listing omits the `job.json` of the outputs that the run has rewritten, unless the input names that file itself. The result's files still count by a checksum of all bytes.

**Failed attempt.** The first fix kept `job.json` if it was the only file. Each host applied that to its own listing, so a machine without a part still broke the repeat.
An independent tester (model), publication and input, found that. `ListingStageTest.omitsTheRewrittenJobFileOfAHostWithoutAPart` failed before.

**Options not taken.** Omitting `job.json` from every listing could hide a change of an input that does read such a file. A field for the input's role would change the listing request.

**Cost.** None. The keys of other inputs are unchanged.

**Test.** `RepeatedCommandTest.runSkipsAJobThatNamesARewrittenOutputByALink` failed before.
