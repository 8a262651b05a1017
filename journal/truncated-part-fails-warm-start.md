# A truncated Parquet part fails an optional warm start (open)

**Found by** an independent tester (model), in the fix of [missing-parts-pass-check.md](missing-parts-pass-check.md).

**Symptom.** A PageRank without `--rounds` fails with "the Parquet file is truncated" if a part of its `--warm-start` is truncated. It should go on without that part's ranks.

**Cause, from reading the code.** A warm start that is a hint skips the check of parts, but the truncated part stays in the listing and is read.

**Fix.** None was attempted, for lack of time. The listing of a hint could omit each part that is shorter than its size in `_GENERATION_PARTS`.

**Test.** `OutputAsInputScenarioTest.aWarmStartSkipsATruncatedParquetPart` is expected to fail. The job fails with that message.
