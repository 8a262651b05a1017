# The status hid exclusions and elections

- **Found by:** independent testers (models), in a browser and from reading.
- **Symptom:** An excluded worker showed only in the log. The timeline showed the time without data as waiting. Without a majority the page only said that its coordinator was not the leader, and with a paused coordinator it looked live for 30 s. A lost straggler had a slowdown from 0.9 to 3.4. Live rounds did not fall after a restart. The curve could open on a rising counter, and a truncated token left no way to sign in.
- **Cause:** Nothing recorded an exclusion or the end of a stored timeline. A straggler's missed time lagged behind its lost time by up to one window. The live summary only grew, across attempts too.
- **Fix:** Workers have an `exclusionReason`, stragglers `excludedSeconds`, and the timeline the intervals `excluded` and `unreported`. Totals include the open window, and a later attempt replaces the summary. The page shows the coordinators without a leader, and a fixed notice after 5 s without an answer.
- **Cost:** Two Java records have one more component.
- **Test:** Three tests of `JobActivityTest`, three of `DashboardTest`, and `DegradedWorkerScenarioTest.anExcludedWorkerShowsInTheClusterAndAmongTheStragglers` failed before. The notice after 5 s, the narrow layout and the reason for a cut have no test.

**Unchanged.** The job gauges describe the retained jobs, so `job delete` still moves them back. A job that fails before its first committed round still shows 0 rounds.
