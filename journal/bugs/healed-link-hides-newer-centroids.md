# After a broken link had healed, lookups skipped a healthy host

- **Found by:** independent tester (model), core. It is a regression from [avoiding broken links](broken-worker-link-blocks-jobs.md).
- **Symptom:** with every worker `UP`, `--init` read centroids that `--local --overwrite` had replaced, and `find_latest_output` returned an earlier night.
- **Cause:** `BrokenLinkPolicy` left one end out of every attempt for 10 minutes, even a host's only worker. Imports ask for an absent host, but `OutputLookupStage` treats it as down.
- **Fix:** the policy never leaves a host's last worker out of a lookup.
- **Rejected:** leaving the host out once the link blocks the lookup itself. That gives the same wrong answer during the fault.
- **Cost:** while a link is still broken, a lookup that sends over it waits, like any job that needs both ends.
- **Test:** `OutputLookupScenarioTest.includesBothEndsOfAHealedLink`.
- **Lead, by reading:** `LateWorkerPolicy` can leave a host out of a lookup after 1.5 s of silence, before it counts as down.
