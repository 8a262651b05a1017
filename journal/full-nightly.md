# The nightly on 800 separate machines

**Problem.** No run had used more than 200 machines with one worker each. `docs/scaling.md` has the results.

## The rehearsal on 300

1f13bf84 took 95.5 s for the first night and 88.9 s for the second, against 71.1 and 65.9 s on 100 machines. All four results verified. k-means scaled (55.2 and 47.9 s). PageRank did not
(40.3 and 40.9 s): import took 19 to 21.5 s and 72 to 76 bytes an edge, and iteration 14.7 to 18.9 s, although a worker used only 7 s of CPU. That led to
[the new import](graph-import-redesign.md), [the distributed solve](fixed-point-distributed-solve.md) and connections that idle workers keep open.

## The first run, and its largest loss

3e0684aa ran the whole plan in 770 s, and all 11 results verified. No machine was lost, apart from the planned one. That worker was stopped with a signal, so its kernel still
acknowledged packets; a machine was really destroyed only in a rehearsal on nine. The sparse graph and the last night ran on the other 799.

The largest loss was in PageRank's iteration: [scattered pauses of 200 ms](fixed-point-step-cost.md#800-machines), probably each worker's collection of import's garbage.

| Change | Commit | Expected gain |
|---|---|---|
| All workers collect at the start of iteration | 881c4a40 | 6 s |
| The same after the edges have moved, and less deferred counting | c86e078e | 1 to 2 s |
| The root selects each file's readers once | 8923a05b | 0.3 to 0.5 s a job |

## The second run

The same machines and input, with new JVMs. The three changes were not timed apart, and each cell is one run.

| Seconds | First night: before, after | Later nights: before; after |
|---|---|---|
| PageRank import | 19.4, 17.5 | 16.0, 16.5; 15.2 |
| PageRank iteration | 18.0, 12.4 | 14.2, 16.1; 12.8 |
| k-means | 48.9, 47.2 | 44.4, 44.3; 46.1 |
| Whole night | 87.5, 78.2 | 74.4, 77.5; 75.1 |

The first night's gain overstates the changes. In the second run, the virtual machines had already touched their memory, which makes page faults cheaper. Later nights gained about 2.5 s in
PageRank, and nothing in all. The listing got no faster: parsing began at 1.5 s, against 0.7 s in a later night before. Both collections apply only from about 256 workers, which is
a threshold where less garbage would be the real fix.

## The series on 100 machines

Seconds of each command, this build / 637f048. Seeds 81 and 82 ran 74dfa843, and the others 8923a05b. All 48 results verified. With seed 84, the release had 99 workers.

| Seed | Hashed, night 1 | Night 2 | k-means, night 1 | Night 2 | Crawl order, night 1 | Night 2 |
|---|---|---|---|---|---|---|
| 81 | 14.0 / 58.4 | 12.7 / 39.3 | 40.9 / 99.4 | 40.6 / 84.9 | 7.3 / 14.9 | 8.4 / 13.2 |
| 82 | 15.5 / 53.7 | 16.0 / 34.8 | 44.3 / 92.8 | 42.9 / 82.9 | 8.8 / 15.2 | 8.5 / 13.7 |
| 83 | 14.0 / 57.0 | 13.9 / 30.6 | 44.8 / 83.3 | 42.5 / 70.5 | 7.1 / 13.5 | 8.6 / 12.3 |
| 84 | 14.0 / 45.9 | 14.0 / 29.6 | 45.0 / 85.8 | 40.4 / 70.7 | 7.3 / 13.5 | 7.0 / 11.0 |

The first pair alone suggested that the second night was 2.1x as fast for k-means and 3.1x for hashed ids. The medians of four are 1.84x and 2.19x: the release's times vary
more between sets of machines than this build's do. Slices two and four times as large changed k-means by under 3% on four local workers, in single runs.

## Tasks of the second run's first night

```
task               workers  spans   mean s  max s  first start  median start  median end  last end
merge listings     800      800     0.00    0.28   0.00         0.04          0.04        0.68
validate listing   1        1       0.00    0.70   0.68         0.68          1.38        1.38
plan splits        799      799     0.06    0.24   1.43         1.50          1.57        1.78
parse              800      2188    0.24    1.01   1.49         1.58          1.82        2.83
index ids          800      3858    0.50    1.61   1.63         1.82          14.98       15.39
count degrees      800      800     0.12    0.29   2.93         3.03          3.14        6.32
choose splitters   800      800     0.01    0.03   3.34         3.36          3.37        4.21
route ids          800      800     0.12    0.76   3.35         3.37          3.45        4.42
push values        800      800     0.35    0.77   3.39         3.45          3.82        6.42
sort edges         800      1125    0.23    0.78   3.51         3.82          4.06        6.54
merge ids          800      800     0.24    1.51   6.05         6.11          6.33        7.72
publish values     800      4800    0.11    0.38   6.13         6.33          15.49       15.68
sum values         800      800     0.05    0.57   7.96         8.07          8.11        8.61
receive values     800      4944    0.05    0.34   7.98         8.11          15.73       15.82
number ids         800      800     0.00    0.08   8.00         8.14          8.14        8.86
check degrees      800      800     0.00    0.25   8.01         8.14          8.14        8.89
send edges         800      800     0.15    0.50   8.01         8.14          8.25        9.27
collect edges      800      800     0.09    0.76   9.30         10.04         10.12       10.83
sample edges       800      800     0.07    0.28   9.44         10.24         10.30       11.36
send labels        800      2400    0.06    0.26   9.47         10.30         13.05       13.30
receive labels     800      2400    0.05    0.29   11.46        11.54         13.37       13.50
propagate labels   800      2400    0.06    0.24   11.49        11.57         13.40       13.60
contract clusters  800      800     0.03    0.14   11.93        11.96         11.99       12.21
subscribe          800      2400    0.02    0.09   11.94        12.01         14.99       15.41
add subscribers    800      2400    0.02    0.11   12.31        12.32         15.47       15.53
merge clusters     800      4000    0.02    0.11   12.31        12.33         13.03       13.19
sample keys        800      800     0.00    0.01   13.35        13.40         13.40       13.61
choose ranges      1        1       0.00    0.34   13.62        13.62         13.96       13.96
send vertices      800      800     0.10    0.57   13.96        13.97         14.05       14.55
sort vertices      800      800     0.03    0.11   14.67        14.77         14.80       14.95
build              800      800     0.15    0.75   15.70        15.73         15.87       16.54
encode block       800      5298    0.25    0.62   15.73        15.88         28.71       29.04
load               800      840     0.01    0.05   16.97        17.02         17.03       17.23
publish            800      27001   1.09    2.68   16.97        17.03         29.09       29.30
relay              800      11034   0.24    0.70   17.14        17.25         28.85       29.15
decode             800      22400   0.10    0.31   17.44        17.55         29.20       29.31
sweep              800      22645   0.27    0.91   17.44        17.56         29.21       29.32
accelerate         800      20800   0.05    0.25   17.70        17.76         28.59       28.61
residual           800      8000    0.07    0.36   20.01        20.02         29.06       29.26
solve              56       1659    0.05    1.47   20.07        27.60         29.28       29.34
certify            800      1600    0.02    0.12   28.60        28.72         29.06       29.25
all                800      168593  5.08    9.44   0.00         0.04          29.21       29.34
% in a task, each 0.98 s: 0 42 17 65 19 0 32 1 24 3 16 6 12 9 10 28 40 20 20 16 14 11 9 14 15 18 13 11 8 26
```
```
task              workers  spans   mean s  max s  first start  median start  median end  last end
merge listings    800      800     0.00    0.05   0.00         0.02          0.02        0.23
validate listing  1        1       0.00    0.26   0.23         0.23          0.49        0.49
plan splits       799      799     0.06    0.19   0.53         0.57          0.62        0.75
read points       800      4954    0.30    1.23   0.58         0.65          0.93        2.04
create job        733      733     0.01    0.06   2.89         3.05          3.06        3.30
initial model     711      711     0.00    0.08   2.89         3.06          3.06        3.39
map               800      163896  20.84   23.48  2.89         3.07          44.77       45.21
encode sums       800      26194   0.39    1.18   2.93         3.16          44.83       45.25
load              795      8618    0.03    0.17   2.95         3.31          20.43       43.22
reduce group      800      53766   0.22    0.57   2.96         3.23          45.09       45.33
reduce root       168      3132    0.02    0.30   3.68         3.79          45.31       45.46
update model      800      24061   0.39    1.06   3.90         3.94          45.48       45.79
decode snapshot   3        3       0.00    0.00   10.69        13.44         13.44       16.42
rebuild           800      52616   2.77    6.80   11.11        12.05         44.77       45.24
encode block      787      831     0.00    0.13   25.20        44.82         44.83       45.61
all               800      341115  25.02   29.58  0.00         0.02          45.48       45.79
% in a task, each 1.53 s: 23 1 40 45 100 77 10 98 32 95 39 63 63 61 64 55 56 74 56 66 41 63 52 56 62 60 58 34 58 37
```
