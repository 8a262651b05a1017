# A client on a machine without a part dropped a warm start

**Found by** an independent tester (model), clients.

**Symptom.** After `--output-on-workers`, `pagerank --rounds 1 --warm-start out/ranks` started cold on a machine that had no part, with exit code 0.
Its ranks were L1 0.154 from those of another client.

**Cause.** Since 8aeeb9d7 an export creates the table's directory on every machine, and `WarmStarts.skipIfEmpty` read only the client's disk.

**Fix.** That of [the warm start from the client's disk](warm-start-from-client-disk.md): the workers are asked about an empty directory.

**Cost.** One lookup job for such a directory.

**Test.** `test_warm_start_is_kept_if_only_the_clients_table_is_empty` in `python/tests/test_separate_disks.py` fails without that lookup.
