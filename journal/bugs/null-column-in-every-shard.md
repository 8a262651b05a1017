# A Parquet shard of nulls defined the schema

**Found by** an independent tester (model), inputs.

**Symptom.** Under `--max-bad-rows`, a first shard of only nulls failed the import if every shard also had an unselected column of nulls.

**Cause.** Any column without a type lowered a shard's rank, so all ranked equally and the first name won.

**Fix.** Among such shards, the one with the fewest untyped columns defines the schema.

**Test.** `ParquetDefectTest.skipsAShardOfNullsAlthoughEveryShardHasAColumnOfNulls`.
