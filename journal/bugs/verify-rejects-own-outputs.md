# `verify` rejected correct results

**Found by** an independent tester (model), clients.

**Symptom.** Exit code 2 in each case below.

| Trigger | Cause | Fix |
|---|---|---|
| `--teleport` names an output directory | `job.json` was read as a table. | It is dropped, and the rest is read as a result table, as in the engine. |
| `--expected`, and the first string ids are digits | The first 32 rows decided the id type. | Ids are integers only if every id of both results is the shortest form of one 64-bit type. |
| `kmeans --id-column`, and an id has a line break or NUL | The assignments were read as points. | They are read as a result table. |

Following `--ids` would not fix the second case, since a job on a Parquet string column needs no such option. Comparing all ids as strings would cost memory on the large graphs that `--expected` is for.

**Cost.** `--expected` reads TSV results with integer ids twice. The time was not measured.

**Test.** `VerifyOutputsTest` failed before in all three cases.
