# Leads on outputs that needed no fix

A developer (model) tried these leads of independent testers (models) on real processes.

| Lead | Result |
|---|---|
| A machine whose output disk is read-only keeps its stale output until the next export | Not reproduced. It missed an overwrite and returned with a read-only mount. Within 8 s of a writable mount, its worker had deleted the stale output. A disk that turns read-only during the export was not run. |
| A leftover `.stagger-staging-JOB-ATTEMPT-deleted` makes its parent unusable as an input | Not reproduced: jobs on that parent had the same outcomes with and without it. A later export deletes it after 12 hours, like any staging directory. |
| An S3 output with a backslash in its name fails on SeaweedFS | Reproduced, and a fault of the server. After a plain `PUT` of `a\b/x`, it lists `a/b/x`, and nothing below `a\b/`. The export cannot see its own claim, and fails. Its error now names that cause. |
