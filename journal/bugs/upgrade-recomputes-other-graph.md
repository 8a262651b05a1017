# After an upgrade, a recomputation read another graph

- **Found by:** an independent tester (model), on real processes.
- **Symptom:** a15f75d7 completed `pagerank --adjacency-list`. After the upgrade and a short outage, `job result` gave 50,000 rows for a job of 40,000 vertices, with success.
- **Cause:** The new reader keeps isolated vertices, which the old one skipped. A repeated import was compared only by versions and row checksums, and no release recorded a checksum.
- **Fix:** Without a checksum, a repeated import must give the same counts of vertices, edges, points and dimensions, the same id type, and for a graph the same columns. Otherwise the recomputation fails, and the job waits for the holders.
- **Cost:** None measured. Such a result cannot be recomputed.
- **Test:** `CommitQueueTest.aRepeatedImportMustGiveTheEarlierDataset`.

Never recomputing without a checksum would be simpler, but would withdraw a15f75d7's promise from all its results. The first fix compared only counts and the id type. A second tester then showed JSON Lines that a15f75d7 had read in reverse, with equal counts, so the columns are compared too.
Those of points are not, since their description has changed. A reader's change that keeps all of these is still undetected.
637f048 recorded no id type.
