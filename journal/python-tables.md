# Tables in memory

## Problem

`stagger.pagerank` and `stagger.kmeans` had input rules of their own, and [misread tables](bugs/python-tables-lose-names.md) that the engine reads or refuses correctly as files.
The engine must choose the columns, but ids in memory must keep their type and value, and Python does not know the id columns before the job has run.

## Options

| Option | Outcome |
|---|---|
| Write Parquet with names and types, and pass text as it is with `--ids string` | Chosen. Ids match those of any file or output. The result is cast to the type of the columns that `schemas.input` in `job.json` names. |
| Number all text, as before | Not built. No warm start matches the numbers, and the engine cannot tell them from integer weights. |
| Ask the engine for the columns with a job on one row | A second job for every call. Kept only for ids that need numbering, where types do not tell them from weights or an index. |

Ids that no file can have (dates, fractions, empty strings) are still numbered. The numbers are written as text, so the engine cannot take them for weights.
An input of over 128 MiB becomes several files, because an uploaded Parquet file must fit in one worker's memory.

Documented calls on ambiguous tables now need `columns=`, as their files do: integers beside floats as coordinates, and three integer columns with unknown names as weighted edges.
No rule tells `age` from `page` in such a table, and the wrong guess gives a wrong answer.

## Cost

Seconds of wall time / CPU time without a cluster, on 4 cores of a heavily loaded machine. Three alternating runs used the same engine.

| pandas table | Before | After |
|---|---|---|
| 100 edges | 1.0-1.3 / 2.1-2.7 | 1.1-1.2 / 2.4-2.6 |
| 5 million edges of integers | 5.8-6.8 / 19-22 | 5.9-6.7 / 19-22 |
| 5 million edges of URLs | 11.5-13.1 / 25-28 | 9.9-10.8 / 34-37 |
| 500,000 points in 128 columns, 2 rounds | 5.3-5.9 / 14-16 | 6.4-8.0 / 19-23 |

Arrays are still written as `.npy`. Workers now hold the text of the ids, as they do for files.
