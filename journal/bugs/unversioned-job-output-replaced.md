# A repeat replaced the output of an earlier release with another result

**Found by** developers (models), in [the fix for recomputed jobs](recomputation-replaces-output.md).

**Symptom.** A job of 637f048 or 83cadd4 had lost its result. A repeat replaced its output without `--overwrite`, with exit code 0:

- with `--idempotency-key`, after the graph had changed and kept its size;
- in `run`, when a PageRank with `rounds` started cold because its dated warm start was gone.

**Cause.** Those releases record no `inputVersions`. `ExportTarget` accepted equal sizes in their place, and compared only the inputs
for which the new job had a version. That also omitted a dataset of those releases.

**Fix.** Each input that the key does not cover needs a version in both jobs. These inputs always include the main one, and the warm start
if the earlier job has `warm-start.matchedCount`, which every release records. The key of `run` covers its files, so it needs no version for them.

Accepting files that are older than the earlier job was rejected: `mv` and `cp -p` keep modification times. A dataset's creation time
proves nothing about an output that another cluster wrote.

**Cost.** Once its result is gone, a keyed command needs `--overwrite` even for unchanged input, if its job or its dataset is from an earlier release.
While the result exists, the repeat attaches to it as before.

**Tests.** `RepeatedCommandTest.aRecomputedKeyNeedsOverwriteIfTheEarlierJobHasNoVersions` and
`aNightWithoutVersionsNeedsOverwriteOnlyIfItHadInitialRanks` failed before.
