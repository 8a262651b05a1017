# An unrelated row of JSON Lines became the first columns

- **Found by:** an independent tester (model). It was in no release.
- **Symptom:** with rows `{page, link}`, one row `{status, code, retry}` and `--columns 1,2`, all other rows were bad. A high `--max-bad-rows` ranked two vertices.
- **Cause:** a longer row set the order if the common keys had the same order, which holds without a common key.
- **Fix:** it must have all keys of the earlier row, in their order.
- **Test:** `JsonLinesTest.anUnrelatedRowDoesNotTakeTheFirstColumns` failed before.
