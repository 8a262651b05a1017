# `--round latest` was ignored with `--output-on-workers`

- **Found by:** a review (model) of the journal.
- **Symptom:** For a job that was not complete, the command asked for the final result, and failed with "has no final result".
- **Cause:** The client sent every output on the workers through the export of a final result.
- **Fix:** `StaggerClient.exportLatestRound` refuses the combination and names the remedy. The latest round of a complete job is its result, so that still works.
- **Cost:** One more status request.
- **Test:** `JobArgumentsTest.theLatestRoundOfARunningJobIsNotWrittenOnTheWorkers`.

The workers cannot write a round: only a download's lease ties `job.json` to one round.
