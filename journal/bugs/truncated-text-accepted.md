# Visibly truncated text was accepted

## Symptom

An independent tester (model), inputs, found that either of two Matrix Market files could lack 1,000 of its 1,500 entries, and that the cut tuple
`(12,2` became an edge.

## Cause

The rows of all files were compared with the count of the first. A closing bracket was optional.

## Fix

Each thread counts rows by file in `DeclaredRowCounts`, and the threads merge the counts in an exchange that they already had. `stagger verify` checks
them too. Files without a count may supply missing rows, because `split` leaves such files.

A tuple needs both brackets. A last row without a line break that lacks a column, a quote or a bracket is never skipped.

The counts of SNAP, KONECT and word2vec were [added later](declared-counts-unchecked.md).

## Cost

The summary that threads exchange has one more field, and an entry for each Matrix Market file.

## Test

`InputRowsTest.rejectsATruncatedMatrixMarketFileBesideAnother`; `DamagedFileTest.comparesEachMatrixMarketFileWithItsOwnEntryCount` and
`rejectsAnIncompleteLastRow`.
