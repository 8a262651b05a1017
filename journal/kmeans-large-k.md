# The k-means search at k = 50,000

A bound for each centroid and 32 points took 3 KiB a point, every thread had its own copy of the digits, and k stopped at 21,845 for 768 dimensions.
The target is 100,000 points a core, k = 50,000 and 21 maps in 150 s. 9d369297 holds the search that this replaces.

## Roofline

An unpruned **pass** is 38.4 million products a point.

| Kernel | GMAC/s a core | A pass of 100,000 points | Passes in 150 s |
|---|--:|--:|--:|
| AVX2, measured in the search on Emerald Rapids | 66 | 58 s | 2.6 |
| AVX-512 VNNI, oneDNN alone on Emerald Rapids | 230 | 17 s | 9 |
| AMX, likewise | 350-950, with the host's load | 4-11 s | 14-37 |
| Zen 5, peak; not measured here | 420 | 9 s | 16 |

Full passes ran at 247 GMAC/s with VNNI, so only fewer products could help.

## Method

The models of a job on 2.5 million generated embeddings (seed 5, k = 50,000) were replayed on one or two slices of 8,192 rows. `box` is 4 million points of 128 dimensions
with k = 2,000. The host's speed varied twofold within minutes, so variants took turns in one JVM, in thread CPU time, and their labels were compared.
The large runs were made once or twice each. They have 50 points a centroid where the target has 2,000, and all tuning used this one seed.

## Each change

| Change | Passes | Time |
|---|---|---|
| Net drift over 8; 4; 2 models, against summed drift | 4.57; 4.71; 4.91 against 5.19. `box`: 9.96; 10.12; 10.33 against 10.62 | |
| Groups of 64; 128; 256 rows, in input order | 3.89; 4.50; 5.28 | With AMX 803; 635; 582 µs |
| Sorting in round 1 by 4 score bands, then by bisection of the rows' centroids | 4.58 against 5.28 | |
| ... in round 2; with 1 band; with bands alone | 4.80; 5.02; 5.18 | |
| Prefixes of 256 dimensions first | 2.25 against 4.65, in a NumPy model | AVX2 0.58, VNNI 0.66, AMX 0.74 |
| ... of 128; 192; 384 | 3.78; 2.35; 2.71 | 192: as 256 |
| Groups of 128 against 256, with prefixes | | AVX2 0.91, VNNI 0.98, AMX 1.10 |
| AMX | | `box` 0.84-0.93 of the release, when VNNI was 1.08 |

21 maps now take about 1,550 core-µs a point with AVX2, 580 with VNNI and 420 with AMX. The slowest CPUs decided for groups of 128.
Each worker also spends 12 to 16 CPU seconds a job on its indexes, nearly half of that on projecting centroids.

Four slots won over eight (d4bb53a3): they need 3% more products here, but 4 bytes less for each centroid value, and half the loads to test a bound.
Each worker derives the drifts from its own int8 history. Owners could have published them, but that state would be lost with an owner.

## `box`

The first version was 8 to 9% slower than the release with VNNI, although it computed 6% fewer products: testing bounds dominated.

| Change, cumulative | Over the release |
|---|--:|
| One aligned native copy of the digits, multiplied in place where rows are consecutive | 1.08-1.09 |
| Labels multiplied once, not again as failures | 1.05-1.08 |
| Four slots, and no test of signs for groups of one panel | 1.02-1.04 |
| References in one array, and no bounds for seeds | 0.99-1.01; AVX2 1.00-1.02 |

## Moving bounds

A reference includes |x|^2, so a bound depends on neither the origin, the projection nor the kernel of its worker. The bounds therefore move with a slice,
at 800 bytes a point. That needs no protocol in which the victim keeps selecting. For `box`, sending them was estimated to cost more than one pass, so only labels move.

## Wrong guesses

- That groups of 256 would cost 20% more products than groups of 32. At k = 8,192 they cost 66% more, because neighbouring rows come from one document.
- That the shift would identify a model within a round. One huge coordinate hides every other change, and a test with two models of one round found it.
- That multiplying whole vectors for near misses would pay by giving better bounds. The model showed no gain.

## Not tried

- Round 0 tests prefixes against a running minimum. Final thresholds would save an estimated 0.1 to 0.3 passes.
- Unchanged centroids are encoded again in every round.
- The replay of seeding has no prefixes.
- Real embeddings. The generator has 87% of its variance in 255 axes; below 65% there are no prefixes.
