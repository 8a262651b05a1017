# Of two commands that waited for one job, one failed with "already exists"

**Found by** an independent tester (model), operator.

**Symptom.** A `run` was repeated while its first command was alive. With a shared output, the command that published second exited with 2.

**Cause.** A command looked for its job's output only before the wait. A command with `--idempotency-key` did the same.

**Fix.** If an export fails and the output now has the same complete job, by id and submit time, `ExportTarget.exportResult` does what a later repeat would do:
`run` keeps the output, and a keyed command, whose format may differ, replaces it.

Letting `run` replace it too was rejected: the first command's next job may be reading those files.

**Cost.** One read of `job.json` after a failed export.

**Test.** `RepeatedExportTest.runAcceptsAnOverlappingPublicationOnlyOfItsOwnJob` failed before.
