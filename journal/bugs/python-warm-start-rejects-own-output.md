# Python's warm start could not read some TSV outputs

**Found by** an independent tester (model), clients.

**Symptom.** With an id such as `NA`, the next night failed with `INVALID_INPUT`.

**Cause.** `define_pagerank` passed `OUTPUT/ranks` without the options of a result table, so the workers checked it like a user's text.

**Fix.** It passes the same options as the command line. They are no part of a job's identity, so earlier keys still match.

**Test.** `test_warm_starts_from_a_tsv_output_with_any_string_ids` failed before.
