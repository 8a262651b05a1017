# Python dropped the final slash of an S3 input

**Found by** an independent tester (model), clients, as a lead.

**Symptom.** `define_pagerank("s3://bucket/name/")` read the object `name`. By reading, with both an object and a prefix, the error advised the slash that the caller had passed.

**Cause.** `resolve_location` strips final slashes, which is right only for outputs.

**Fix.** Inputs use `resolve_input_location`, which keeps one. The check that an overwrite spares the input lists the prefix too.
Released clients stripped the slash, so a key whose job has no fingerprints is compared without it, and a retry after an upgrade finds its job.

**Cost.** For one key, `name` and `name/` are now different arguments.

**Test.** `test_final_slash_selects_the_s3_prefix` in `python/tests/test_client.py` failed before.
