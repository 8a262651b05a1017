# A missing id in a list of pairs rounded all other ids

- **Found by:** independent tester (model), before the release of [the change](../python-tables.md) that caused it.
- **Symptom:** `stagger.pagerank(pairs, max_bad_rows=1)` with one `None` merged 34 vertices above 2^53 into one, and succeeded.
- **Cause:** pandas converts integers beside a missing value to floats. The earlier code did too, but then refused the missing value.
  A masked array and a level of a `MultiIndex` were rounded likewise. Inferred types also rounded an integer beside a float or a decimal column beside a float column,
  dropped the nanoseconds of listed timestamps, and merged dates with times, naive with aware times, and text with bytes.
- **Fix:** Rows stay Python objects until `convert_column`, which compares the converted values of a column of several types with the originals, and refuses a change.
- **Cost:** One more pass over a column of objects. It was not timed.
- **Test:** `test_id_conversion.py`. 26 of its 28 cases failed before.
