# List columns with other lengths in another shard shifted the coordinates

**Found by** an independent tester (model), clients.

**Symptom.** `kmeans --columns title,body` completed although the lists had 8 and 16 values in one Parquet shard, and 16 and 8 in another.

**Cause.** `PointSchema` held only the sum of the lengths.

**Fix.** It also holds the length of each column. The import compares them within a run and between workers, and so do `PointMatrix` and `verify`.
Text, arrays, scalar columns and a single list state no boundaries, so they still mix with any file of the same dimension count.
The first file that states lengths becomes the reference.

**Cost.** A new field in `ImportedPartition`, which is empty unless several columns include a list.

**Test.** Both cases of `python/tests/test_parquet_shards.py` failed before.
