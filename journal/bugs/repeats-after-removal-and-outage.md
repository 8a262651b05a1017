# Three more commands could not be repeated, or misled

- **Found by:** independent testers (model), as leads.

| Symptom | Cause | Fix | Test that failed before |
|---|---|---|---|
| An export waited for a second failure domain. | It was admitted like a job, but stores no block. | It needs one domain, like a listing. Its parts may then all lie on one machine. | `SingleDomainScenarioTest.anExportOnTheWorkersIsRepeatedWhileOneFailureDomainIsUp` |
| A repeated `run` retried a listing for 10 minutes instead of 5. | Two retry loops were nested. | A loop does not retry the error of one that has used its timeout. | `JobWatcherTest` |
| An empty point file beside `--init` was reported as unreadable. | One message served both causes. | It says that the machine sees no rows. | `InitialCentroidsTest.anEmptyFileOfPointsIsNamedAsACause` |

Two more messages now name their cause, without a test: the latest round of a cancelled job, and a part that a download has replaced on one machine.
