# After an upgrade, a recomputation read another graph

- **Found by:** an independent tester (model), on real processes.
- **Symptom:** a15f75d7 completed `pagerank --adjacency-list`. After the upgrade and a short outage, `job result` gave 50,000 rows for a job of 40,000 vertices, with success.
- **Cause:** The new reader keeps isolated vertices, which the old one skipped. A repeated import was compared only by versions and row checksums, and no release recorded a checksum.
- **Fix:** A repeated import must also give the same counts of vertices, edges, points and dimensions, and the same id type. Otherwise the recomputation fails, and the job waits for the holders.
- **Cost:** None measured. Such a result cannot be recomputed.
- **Test:** `CommitQueueTest.aRepeatedImportMustGiveTheEarlierDataset`.

Never recomputing without a checksum would be simpler, but would withdraw a15f75d7's promise from all its results. A reader's change that keeps all counts and the id type is still undetected; none is known.
637f048 recorded no id type.
