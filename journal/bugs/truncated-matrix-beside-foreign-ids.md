# Edges outside a truncated matrix passed as its missing entries

**Found by** a developer (model), on checking the remainder of [truncated-matrix-beside-edge-list.md](truncated-matrix-beside-edge-list.md).

**Symptom.** A Matrix Market file of order 7 that lacked two entries was accepted beside the edge list `8 2` / `2 3`.

**Cause.** Only the number of rows showed that the other files continue the matrix.

**Fix.** `DeclaredRowCounts` also has the largest integer id of those files. No part of a valid matrix has one above its order.

**Rejected.** Requiring the names or sizes of `split` would refuse the parts that `head` and `tail` make.

**Cost.** One more pass over each batch of integer edges, and 8 bytes for each entry of the threads' summary. Speed was not measured.

**Test.** `DamagedFileTest.rejectsATruncatedMatrixMarketFileBesideEdgesOutsideItsMatrix` failed before. A first version also scanned the integer columns of batches with string ids, where the import keeps indexes; `InputRowsTest.readsThePartsOfASplitMatrixMarketFile` covers both types.

**What remains.** An edge list with exactly the missing number of rows, all within the matrix. `split -a1 -l3 complete.mtx ''` writes the very names and bytes of `rejectsATruncatedMatrixMarketFileBesideExactlyAsManyEdgesAsItLacks`, which is expected to fail.

## A split matrix with ids above its order was refused

An independent tester (model) of this fix saw that such a file is read whole, but not in parts. The format forbids those ids, but 83cadd4 read both.
If the first part itself exceeds its order, that order now limits no other file. `DamagedFileTest.readsASplitMatrixWhoseFirstPartHasAnIdAboveItsOrder` failed before.
This costs one pass over the integer ids of a file that declares a count. Speed was not measured.

Otherwise there are two meanings. `7 7 3 / 5 6` beside `8 2 / 2 3` is a split file with a wrong order, or the truncated matrix and the edge list above.
It stays refused, and the error now advises concatenating the parts. `readsASplitMatrixWithAnIdAboveItsOrderOnlyInALaterPart` is expected to fail.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
