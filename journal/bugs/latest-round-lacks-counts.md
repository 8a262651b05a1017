# The `job.json` of a running job's round lacked the input's counts

**Found by** an independent tester (model), as a lead.

**Symptom.** `job result --round latest` wrote no `vertexCount`, `inputFileCount` or `schemas`.

**Cause.** The round's summary replaced the whole live one, so that no later bound describes it.

**Fix.** The import's counts and schemas are kept.

**Test.** `StaggerClientTest.latestRoundIsDescribedByItsOwnFigures` failed before.
