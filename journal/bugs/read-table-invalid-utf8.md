# `read_table` could not read TSV ids that are not UTF-8

**Found by** an independent tester (model), clients, as a lead.

**Symptom.** With `--ids string` and Latin-1 ids, the Parquet export advises TSV, for which `read_table` raised `ArrowInvalid`.

**Cause.** It read the ids as Arrow strings.

**Fix.** It reads bytes. If one id is not UTF-8, the column holds Python strings decoded with `surrogateescape`, which is reversible.
Replacement characters would merge different ids, and a column of `bytes` would not join with the valid ids.

**Cost.** Only such a table is decoded row by row.

**Test.** `test_tsv_ids_that_are_not_utf8_keep_their_bytes` in `python/tests/test_outputs.py` failed before.
