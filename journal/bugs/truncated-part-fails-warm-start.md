# A truncated Parquet part fails an optional warm start

**Found by** an independent tester (model), in the fix of [missing-parts-pass-check.md](missing-parts-pass-check.md).

**Symptom.** A PageRank without `--rounds` fails with "the Parquet file is truncated" if a part of its `--warm-start` is truncated. It should go on without that part's ranks.

**Cause, from reading the code.** A warm start that is a hint skips the check of parts, but the truncated part stays in the listing and is read.

**Fix.** Each host omits the parts of a hint that are shorter than their sizes in `_GENERATION_PARTS` (`WarmStartHints`). If none is left, the job starts cold.

**Option not taken.** Skipping every unreadable file of a hint would hide a `--warm-start` that names the wrong files.

**Limit.** Later fixes cover [compressed parts](truncated-compressed-part.md), and [outputs without `_GENERATION_PARTS`](damaged-part-fails-warm-start.md).

**Tests.** `OutputAsInputScenarioTest.aWarmStartSkipsATruncatedParquetPart` failed with that message before. `aWarmStartWhosePartsAreAllTruncatedStartsCold` covers the empty rest.
