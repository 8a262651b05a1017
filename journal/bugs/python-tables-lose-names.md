# The notebook functions ignored the names of columns

- **Found by:** an independent tester (model).
- **Symptom:** A `dst, src` table was ranked in reverse, an id column or a stored index was clustered, and a table as `init` was permuted.
- **Cause:** Python took columns by position, and wrote them under its own names or as one `.npy` file.
- **Fix:** A table reaches the engine as Parquet with its names and types. Python's rules are deleted. See [the design](../python-tables.md).
- **Cost:** A table that is ambiguous as a file needs `columns=` in memory too. The design has the timings.
- **Test:** `test_tables_like_files.py`, in which 15 of 21 seeds failed before.
