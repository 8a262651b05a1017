# Stored submissions exhausted the coordinators' heaps

**Found by** two independent testers (model), durability and services, as a lead.

**Symptom.** Submissions with a 7 MB parameter, each of which failed as invalid, ended a coordinator with a 1 GiB heap at the 64th.

**Cause.** Retention counted records, and each record keeps its specification of up to 8 MiB. An upload of many files is the ordinary way to a large one.

**Fix.** `SpecRetention`. An ended job drops its lists of uploaded files, whose blocks are deleted and which its key ignores.
Specifications above 16 KiB share 64 MiB, and a further one is refused with the numbers and the largest jobs. Both rules have a flag in their log entry, so stored entries keep their outcome.

| Rejected option | Why |
|---|---|
| Evict records by size | It would free idempotency keys that the manual promises to keep. |
| One limit for all specifications | A few large failed jobs would refuse the nightly run. |
| A small limit for each | It would refuse a large parameter that the releases accept. |

**Cost.** Large submissions can need `job delete`. A refused one still stays in the log until the next snapshot: the nodes' directories had 1.3 GB after 170 submissions.

**Test.** Two tests of `SpecRetentionTest` failed before. The same coordinator now survives 170 such submissions, and then completes a PageRank.
