# A small shard of a transposed array was read by rows

- **Found by:** an independent tester (model), from reading.
- **Symptom:** With `--columns 1,2`, an array of shape (3, n) was read by columns, but a shard of shape (3, 2) or (3, 3) by rows.
- **Cause:** The check for an ambiguous shape knew only the width of an edge, and not that `--columns` may select from three.
- **Fix:** Such a shape is refused if `--columns` is given.
- **Cost:** Three edges in rows, with `--columns`, must be text.
- **Test:** `BinaryFormatsTest.aShardWithThreeRowsIsAmbiguousIfColumnsAreSelected`.
