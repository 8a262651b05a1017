# With `--quotes none`, a copy of `ranks` was misread

**Found by** the developer (model) of [the fix for a table beside its `job.json`](output-table-inherits-quotes.md).

**Symptom.** A warm start with `--rounds 1` from a copy with the id `a"b` matched 2 of 3 vertices, and was `COMPLETE`.

**Cause.** The row `"a""b"<TAB>0.3` has two meanings: a job wrote the id `a"b`, or a user wrote an id with four quotes, as `--quotes none` states for the edges. The reader always took the second.

**Fix.** No reading is right for both, so the row is an error that names `--file-option FILE.quotes`. This applies only to a row that a job could have written:
no header, an id, a tab and a number, with an id that needs its quotes and has every inner quote doubled. `a"b` and `"Heroes"` are read as before. With `--quotes backslash`, `"#a\\b"` is such a row.

**Rejected.** Decoding every file named `part-00000.tsv` would silently change a user's shards with that name, and miss `cat ranks/* > ranks.tsv`.
Trying both spellings against the graph's ids needs a second lookup in the import, and fails if the graph has both.

**Cost.** Both writers of such a row must state its quotes, also for a warm start that would have converged to the right ranks.

**Tests.** Five cases of `InheritedQuotesTest` failed before. `ClusterCommandsTest.readsACopyOfATableWithItsOwnQuotes` expected the first meaning without an option; it now requires the error, and that meaning with the option.
