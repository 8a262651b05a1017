# Embeddings and a k-means check for k = 50,000

**Problem.** The `topics` shape is mostly isotropic noise: a sixth of its principal axes hold 38% of the variance, against 57% for real text. It is float32, and has no
large coordinates. Pruning, quantization and projection would all be judged on the wrong data. And `stagger verify kmeans` replays the whole job in one heap,
which at 100 million rows and k = 50,000 is about 7 core-ms a row and round: 4,000 core-hours.

## The generator

`--shape embeddings` builds a row in the basis of its principal axes, with variances (i + 4)^-0.65 exp(-2.8 i / d), and then rotates it.

| Part | Why |
|---|---|
| 64 themes, 4,096 Zipf topics, 4,096 Zipf subtopics in each | Structure at every k. A subtopic is a random stream, so it needs no table. |
| A second subject in each row, with a weight from 0 to 1 | Topics overlap. |
| Documents: runs of 1 to 64 rows with one subject | The real rows are in document order: neighbours have a mean cosine of 0.80, against 0.72. |
| Each topic stretches its noise by a log-normal factor for each axis | Real neighbourhoods have a low dimension. |
| A tenth of the rows copy an earlier row, with noise | Near-duplicates. The source precedes its copy, so a small set is a prefix of a large one. |
| A common vector with log-normal coordinates | The real rows' mean has 73% of the squared norm, and one coordinate is 0.38. Quantization that does not centre loses its range. |
| 12 stages of butterflies with random signs | 9,000 multiplications a row, where a dense rotation has 590,000. |

### Calibration

Two real sets were measured. "Cohere" is 1,000 consecutive 768-dimensional Cohere embeddings, normalized. "MiniLM" is 60,000 shuffled package summaries,
embedded by all-MiniLM-L6-v2 in 384 dimensions. Lloyd's algorithm starts from uniformly drawn rows. The gap is (second - nearest) / second, of the final squared distances.

Cohere's rows appear to span a few long documents (rows 10 apart still have a cosine of 0.78), which concentrates their variance. So the like sample is 1,000 generated rows from 16 of the longest documents. Lloyd figures are means of ten starts.

| 1,000 rows | Cohere | Generated, long documents | Generated, consecutive |
|---|---|---|---|
| Variance in 16, 64, 256 components, % | 44, 68, 96 | 47, 74, 95 | 34, 65, 94 |
| Variance in the 64 largest coordinates, % | 14 | 11 | 11 |
| Squared norm of the mean; largest coordinate | 0.73; 0.38 | 0.73; 0.35 | 0.73; 0.35 |
| Cosine to a random row: 1st, 50th, 99th percentile | 0.62, 0.72, 0.87 | 0.59, 0.73, 0.88 | 0.61, 0.73, 0.85 |
| Cosine to the nearest row | 0.81, 0.89, 0.96 | 0.80, 0.90, 0.96 | 0.78, 0.87, 0.94 |
| k = 8: gap at the 10th, 50th percentile, % | 19, 34 | 8, 25 | |
| k = 32: gap | 7, 20 | 10, 31 | |
| k = 32: labels changed in rounds 1, 2, 3, 5, % | 18, 6.8, 3.4, 1.2 | 19, 7.5, 3.4, 1.4 | |

| 60,000 rows | Target | MiniLM | Seed 1, the first rows | Seed 2, drawn from 400,000, not tuned on |
|---|---|---|---|---|
| Variance in 16, 64, 256 components, % | 20-35, 43-60, 78-94 | 29, 58, 96 | 28, 57, 89 | 27, 57, 88 |
| Centred cosine to a random row: 1st, 50th, 99th percentile | | -0.19, -0.01, 0.27 | -0.20, 0.00, 0.25 | -0.19, 0.00, 0.25 |
| Centred cosine to the nearest row: 10th, 50th, 90th | | 0.48, 0.61, 0.78 | 0.44, 0.58, 0.97 | 0.41, 0.52, 0.67 |
| k = 64: gap at the 10th, 50th percentile, % | | 1.4, 8.2 | 1.1, 6.5 | 1.1, 6.5 |
| k = 1,000: gap | | 3.6, 12.3 | 3.1, 11.2 | 2.8, 9.5 |
| k = 64: labels changed in rounds 1, 2, 5, 10, 20, % | | 45, 22, 7.5, 2.1, 0.7 | 48, 23, 10.5, 3.8, 1.3 | 45, 22, 7.8, 3.2, 1.6 |
| k = 1,000: labels changed | | 36, 17, 4.4, 1.1, 0.3 | 41, 18, 5.0, 1.5, 0.2 | 44, 19, 5.0, 1.2, 0.1 |
| k = 1,000: inertia over total variance | | 0.65 | 0.69 | 0.71 |
| k = 1,000: cluster size at the 10th, 50th, 100th percentile | | 21, 54, 219 | 3, 51, 365 | 2, 55, 264 |

Three settings were tried. The first had 24, 54 and 88% and a median gap of 8.8% at k = 1,000, but its nearest rows were too distant (a centred cosine of 0.52, against 0.61).
The third matched MiniLM closely (gap 12.8%, inertia 0.66), and was rejected because its gaps were slightly wider than the real ones. The second is kept: it errs towards less pruning.

Known differences: the generator has more tiny clusters, and its gaps within long documents are wider than Cohere's at k = 32. No real set was measured at k = 50,000, so that range is extrapolated.
Other dimension counts work, but are not calibrated.

**Speed.** 400,000 rows take 2.7, 2.8 and 3.0 s on four cores of a busy Xeon, JVM start included, and the same with a heap of 128 MB. That is at most 26 core-µs a row,
so 3.125 million rows are 80 core-seconds and 4.8 GB of writes. That size was not timed on 32 cores. There is no Parquet output, since the product has no writer for vector columns.

## The check

Label slices are on the machine that exported them, which need not have their input. So the check regenerates rows from their indexes, and reads no input file.

| Checked | How | Misses a fault with probability |
|---|---|---|
| Each row has one label, in range | The parts' row ranges must tile the input | 0 |
| Cluster sizes | The sum of a 64-bit hash of each label, against the sum of size times hash | About 2^-60 |
| Inertia | Every row's float64 distance to its label's centroid, to a relative 1e-12 | 0, once the change exceeds that. At 100 million rows it is 2e-5, and one random label adds about 0.2. |
| Nearest centroid | The reference's exhaustive search, for one random row in each of 10,000 equal ranges | At most (1 - f)^10,000 if a share f is wrong: 1% at f = 0.046%. 0 for a wrong run of two ranges. |
| Means | The reference's exact sum, for one random cluster in each of 256 ranges | About (1 - g)^256 if a share g is wrong: 1% at g = 1.8%, and 99.5% for one centroid of 50,000 |
| Every machine has the same centroids | A checksum in each report | About 2^-32 |

A report lists the row indexes of the sampled clusters, and the merge regenerates those rows. That is 19 kB for a machine's 400,000 rows; 256 partial sums of 768 exact values would be megabytes.
Reports and the merge's memory grow with rows x sampled clusters / k, so lower `--mean-samples` at a small k.

### Which means

Final labels L(R) refer to the final centroids C(R), but C(R) are the means under L(R - 1), which no output has. One result therefore cannot prove a mean.
The check takes a pair: the labels of `--result`, and the centroids of `--next`, one update later. There are two ways to get a pair.

| `--result` | `--next` | Cost | Proves |
|---|---|---|---|
| The timed job | A job with `--init` of that result and `--max-rounds 1` | An import and two maps | One update from fresh sums. The second job labels the rows again without history, so a sampled mean also confirms that both jobs gave its cluster the same rows. It does **not** prove C(R). |
| The same job with R - 1 rounds | The timed job | A whole job | Sampled rows of C(R), including sums that were updated for R rounds and through any fault. It relies on the engine's determinism, and fails if that is broken. |

Cosine normalizes `--init` again, which could change a bit and so a tied label. That would be a false alarm; it changed none of 3 million values here.

**Not proved:** the seeding; the round count; any earlier round, except as it shows in the second kind of pair; and a rare wrong label that the engine also used for its sizes and inertia,
as a pruning error would be. Whole replays at small sizes cover those. A wrong centroid that the labels follow is found only by the second kind of pair. Change `--sample-seed` between runs, so that the samples accumulate.

### Results

On a cluster of three worker processes, 400,000 rows and k = 4,000 passed with both metrics, both kinds of pair, and whole and sliced arrays. A result that NumPy computed for 20,000 rows at k = 50,000 passed too.

| Perturbation of the cosine result | Rejected by |
|---|---|
| One unsampled label changed | Sizes, inertia |
| Two unsampled labels exchanged | Inertia |
| One part shifted by a row | 2,877 of 3,333 sampled labels, 233 means, inertia |
| One part missing | Row ranges, sizes, means, inertia |
| One value of `--next` changed by one ulp | Its mean, with `--mean-samples 4000`. **It passes** with the default 256, which do not include that cluster. |

`LabelCheckerTest` also changes a sampled label together with the totals, and breaks a tie the wrong way.

At k = 50,000 on four cores and a heap of 1 GB, one machine's 400,000 of 100 million rows take 4.0 s, and the merge of 250 such reports 4.6 s (random labels, for the timing only).
A machine that has all 10,000 sampled rows needs 18 s. The engine has not run that size, so the check has not seen a real result of it.

## Using the check

At 768 dimensions, the first 16, 64 and 256 principal components of the generated rows have 28%, 57% and 88% of the variance.
The two check commands need 1 GB of heap at k = 50,000. The full reference takes about 30 core-seconds a round for each million points of 128 dimensions at k = 2,000.
