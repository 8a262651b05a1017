# Concatenated Parquet files were read as their first file

**Found by** an independent tester (model), clients.

**Symptom.** After `cat part-*.parquet >merged.parquet` on four shards of equal layout, k-means completed on 5,000 of 20,000 points.

**Cause.** The reader uses the last footer. Its offsets are relative to its own file, so they address the first one.

**Fix.** `ParquetFooter` subtracts the end of the referenced pages, indexes and Bloom filters from the footer's position. In a concatenation, the difference
is the start of the last file plus that file's unreferenced bytes. The reader searches the 2 MiB before that position for `PAR1PAR1` after a footer that parses,
and then reports an input error. Concatenated `.npy` files were already refused, compressed or not.

Two options were rejected by reasoning. Refusing every gap would refuse padding, appends and Bloom filters without a stated length.
Searching only the gap would miss a first file that is shorter than the last file's pages.

**Cost.** A file with unreferenced bytes before its footer needs one more read for each split, of that many bytes and at most 2 MiB.

**Limit.** A last file with more than 2 MiB of unreferenced bytes of its own is not recognized.

**Tests.** All five cases of `ParquetDefectTest.rejectsConcatenatedFiles` failed before. `readsAFileWithUnreferencedBytesAndMagicNumbersInIds` and
`PointReaderTest.rejectsConcatenatedArrays` cover what must not change.
On a local cluster, files from PyArrow (page indexes, Bloom filters), DuckDB, Polars and fastparquet (two appends) were read whole, and each was refused when doubled.
