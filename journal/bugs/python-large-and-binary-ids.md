# Python failed on large or binary ids, and on float16

- **Found by:** independent testers (model), and a design review (model).
- **Symptom:** A dictionary of over 2 GiB of text ended the process with SIGSEGV. A Parquet output with one binary part, and a TSV row of 2 MiB, could not be read. By reading, over 2 GiB of ids overflowed in the sort of ranks, and an object column of that size raised `TypeError`. With pyarrow 15, float16 vectors raised `ArrowNotImplementedError`.
- **Cause:** 32-bit offsets, parts that had to have equal schemas, TSV blocks of 1 MiB, and a check for NaN in Arrow.
- **Fix:** Dictionaries are decoded by row group, and text has 64-bit offsets. `concatenate_parts` serves both readers. Blocks have 4 MiB. The engine checks for NaN.
- **Cost:** The package needs pyarrow 15, the first release that writes float16 to Parquet.
- **Test:** `test_large_ids.py`, and `test_a_large_table_of_float16_vectors_keeps_its_row_order`, which also passed with pyarrow 15. The tests check the types of the offsets, since 2 GiB of ids are too slow for the suite.
