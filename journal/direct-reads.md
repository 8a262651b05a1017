# Reading around the page cache

## Problem

A night's input is not in the page cache, although the benchmark puts it there. On a one-core virtual machine that returns free pages to its host,
`dd` read 320 MiB in these times, three times each:

| Read | Seconds |
|---|---|
| Through the page cache, uncached | 2.28, 2.41, 2.92 |
| Direct I/O | 0.10, 0.10, 0.18 |
| Cached | 0.07, 0.07, 0.07 |

## Options

Both are in 860fad0e. 24 such machines with 320 MB of points each; one cluster of each build, the new one first.

| Option | Measure | With | Without | Decision |
|---|---|---|---|---|
| A sequential scan of an input file reads each uncached window of 2 MiB directly | Seconds until iteration starts, on input that was evicted several seconds earlier | 2.05, 1.27, 1.33 | 2.89, 1.50, 1.69 | Kept. The inertia was equal in all runs. |
| A thief copies a replica into resident memory instead of mapping it | CPU seconds of the disk threads in a job | 0.51, 0.56, 0.56 | 0.43, 0.43, 0.49 | Removed in dffda91f |

The gain is far below what `dd` promised, and with an eviction just before the job it was under 0.1 s. Probably recently freed pages are cheap to reuse.
A direct read has no read-ahead, so on a slow disk it does not overlap with parsing. That, network file systems and graph input were not timed.
