# A result was lost because its old errorBound could not be reached again

- **Found by:** two independent testers (models), on real processes.
- **Symptom:** The export of an unread result gave `DATA_LOST`: "errorBound is 9.93E-13, but job has reported 9.81E-13", or "float64 can certify only".
- **Cause:** The leader rejected any greater bound, but `--rounds` and a jar's job cannot aim for one, and the rounding margin depends on the partitions. A PageRank's old bound also became its tolerance, which must be twice the margin.
- **Fix:** The check is deleted. The replacement raises the job's bound to the new result's, also in the `job.json` of waiting and later exports. The Java client reads the status again if its export shows a greater bound.
  PageRank still aims for the old bound, and runs again with the submitted tolerance if it rejects that.
- **Cost:** The bound of a complete, unread job can rise. A rejected tolerance leaves one failed job in the list, and repeats one import.
- **Test:** `RecomputeSafetyScenarioTest.aResultIsRecomputedOnFewerWorkersWithATrueBound`, `StaggerClientTest.jobFileHasTheBoundOfAResultThatItsExportHasRecomputed`. A jar's job takes the same path, and was not run.

**Rejected.** Always using the submitted tolerance is simpler, but a bound of 2e-8 could then become 1e-6 after a short outage. A floor on the lowered tolerance needs the margin, which only the workers know.

**Wrong guess.** The first test recomputed on more workers, and passed without the fix: smaller partitions have a smaller margin (5.1e-13 on eight workers, 5.6e-13 on two).
