# Python misread or discarded arguments

- **Found by:** an independent tester (model), and a review (model) of all keywords.
- **Symptom:** `vertices=PATH` added the path's characters. `columns` of an array counted from 0 in one function and from 1 in the other. `distances`, `output`, `input` and the options of text had no effect. The client wrote an empty `top.tsv` for labels, ignored `read_table(ids="str")`, and let `options` replace a keyword of an `Input`.
- **Cause:** Values went through `list` or `str` whatever their type, and later assignments replaced keywords.
- **Fix:** Paths and tables are read as such, indexes in memory count from 0, and the other cases raise `INVALID_INPUT`.
- **Cost:** `kmeans(array, columns=[1, 2])` selects other columns than before.
- **Test:** `test_notebook_arguments.py`, `test_client_arguments.py`.

`idempotency_key` is refused for data in memory, where its repetition always raised `CONFLICT`. A temporary path derived from the key was rejected without being built: concurrent calls would share and delete it.
