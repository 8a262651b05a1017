# An edge list hid a truncated Matrix Market file

**Found by** an independent tester (model), inputs, on the fix of [truncated-text-accepted.md](truncated-text-accepted.md).

**Symptom.** A file with 400 of its 1,000 entries was accepted beside an edge list of 1,000 rows.

**Cause.** Any rows of files without a header were credited to the deficit, to allow for `split`.

**Fix.** `split` preserves the number of rows, so those files must have exactly the missing number.

**Cost.** The parts of a split matrix must be concatenated if the input also has an edge list. Telling them apart needs a count for every file in the exchange between all threads, which was not built.

**Test.** `DamagedFileTest.rejectsATruncatedMatrixMarketFileBesideAnEdgeList`.

**What remains.** A file that lacks 600 entries beside an edge list of 600 rows has the bytes of two parts from `split`. `rejectsATruncatedMatrixMarketFileBesideExactlyAsManyEdgesAsItLacks` is expected to fail.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
