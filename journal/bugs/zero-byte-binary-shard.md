# A zero-byte binary or compressed shard was skipped

## Symptom

An independent tester (model), formats, found that k-means completed on 500 of 1,000 points when one of two `.npy` shards had no bytes.

## Cause

Only the magic number selects a format, so a file without one was text without rows.

## Fix

`OpenSplit` rejects content below 4 bytes if the suffix states a compression, `.npy` or Parquet, before and after decompression. Longer files are
still detected from their content.

## Options not taken

Refusing every empty file beside binary ones would refuse marker files and the empty buckets of Hive. An empty `.fvecs` file stays valid: the format
has no header, so an array without rows has the same bytes.

## Cost

None measured.

## Test

`DamagedFileTest.rejectsAFileWithoutTheMagicNumberThatItsSuffixRequires`; `readsEmptyTextParts` keeps the empty parts of Spark valid.
