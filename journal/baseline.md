# The baseline

The tag `baseline` is commit a2e1beecd11f5745e6ddf3af6f56ca6ef90e785f, the reference for all later speed work.

## Against f5ff07a

The `peer` workload with `--seed 1001 --verify labels`, on 16 vCPUs of an otherwise idle AMD EPYC with AVX2. The two commits alternated
on the same input files, and every result verified. Times are seconds for the whole command.

| Run | Commit | PageRank | Import | Iterate | Rounds | k-means | Import | Iterate | Nightly |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | baseline | 12.34 | 4.56 | 3.83 | 62 | 24.86 | 2.60 | 20.25 | 37.20 |
| 1 | f5ff07a | 4.71 | | | | 17.41 | | | 22.12 |
| 2 | baseline | 9.08 | 2.84 | 2.94 | 68 | 23.71 | 2.36 | 19.42 | 32.79 |
| 2 | f5ff07a | 4.96 | | | | 16.53 | | | 21.49 |
| 3 | baseline | 9.39 | 2.85 | 3.22 | 56 | 23.76 | 2.35 | 19.16 | 33.15 |
| 3 | f5ff07a | 5.43 | | | | 19.68 | | | 25.11 |

The medians improve by 1.89x for PageRank, 1.36x for k-means and 1.50x for the nightly. The worst pair of nightlies gives 1.32x.

f5ff07a ran through `bin/benchmark peers`, which prints no phases. Twelve minutes of `box` runs separate the two halves of the first pair.
Later commits were not timed against the baseline.
