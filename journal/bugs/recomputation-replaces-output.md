# A repeated command replaced a confirmed output with another result

**Found by** an independent tester (model), operator.

**Symptom.** A night's result had expired, and the night before it was backfilled. Repeating the night without `--overwrite` changed 2,529 of 3,000
k-means labels in its output on the workers, with exit code 0.

**Cause.** A recomputed job got permission to replace the earlier job's output because it had the same key. The key of `run` omits a dated warm start,
which was chosen again. An `--idempotency-key` covers no file contents, so `KEY/2` and the successor of a deleted job did the same after an input had changed.
Python's `run_job` never grants that permission.

**Fix.** `ExportTarget` alone grants it, at the time of the export, and only if both jobs have the same attachments and
[input versions](replica-changes-run-key.md). A check before the submission would not do: the next repeat attaches to the complete job and exports it.
`WarmStarts` recomputes a night from the location that the earlier job recorded, or from the output's own `initial-centroids`.

A listing by the client before each keyed command was rejected. It adds a job and its failures to every submission, and the import lists the files anyway.

**Cost.** A changed job is computed before its export is refused; `--overwrite` then attaches to it. A PageRank with `rounds` needs `--overwrite` if its
initial ranks were written again, even with the same values.

A job of an earlier release has no versions, which needed [a second fix](unversioned-job-output-replaced.md).

**Tests.** The three `RepeatedCommandTest.aRecomputed…` tests failed before.
