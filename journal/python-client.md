# The Python client, and plain HTTP

## Problem

Plain HTTP could submit a job but not finish a night. A follower's redirect made `requests` drop the token. An export only filled a staging
directory that the Java client had created and would publish, so a new S3 prefix failed with `PATH_NOT_VISIBLE`.

## Options

None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| Transport | HTTP through urllib3 | Running the command line needs a JDK on every scheduler host, and starts a JVM for each call. |
| Followers | They forward the request. | A signed redirect puts a credential into URLs and logs. Documenting the workaround leaves the default broken. |
| Publication | Workers publish. | In Python, it would repeat the staging rules of local disks and S3, and leave other HTTP callers without them. Coordinators have no access to the data. |

Workers publish with the stage that already wrote outputs to their own disks: each task runs exactly once there, and a checkpoint precedes
publication. The hedged export that the Java client uses may run a task twice, and a late duplicate could fail the job after the rename.
The price is that a paused worker restarts such an export instead of being hedged. The stage counts the workers that created the staging
directory. More than one means that the path is not shared, and nothing is published.

Python neither uploads inputs nor decodes result blocks, so the block format keeps one implementation. Its default output is Parquet, because TSV
cannot say whether the id `7` was a string.

## Checks

The tests run two nights with signed and unsigned hashed ids against a local cluster, and two more on SeaweedFS. The Airflow example ran two nights
under `airflow dags test` with Airflow 3.1.8. The test command only lints and type-checks it, to keep Airflow's dependencies out of every build.
