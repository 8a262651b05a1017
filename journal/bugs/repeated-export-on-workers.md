# A repeated command with output on the workers failed

- **Found by:** two independent testers (models), clients and histories.
- **Symptom:** from a machine without a worker, a repeated `run` or keyed command exited with "the output already exists".
- **Cause:** only the client recognized a repetition, by a `job.json` on its own disk. Workers recognized the same job's output only if it was shared.
- **Fix:** workers accept the same job's output on their own disks too, unless files were added. If `run` recomputes an expired result, it names the earlier job, whose output may then be replaced.
- **Test:** `ExportStageTest.everyDiskGetsTheCentroidsAndAcceptsARepeatedExport`.
