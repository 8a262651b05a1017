# Admission left no room for the state of a lost domain's points

- **Found by:** seed 109 of `LeastMemoryTest`.
- **Symptom:** Cosine k-means on 4.8 million points was accepted on three workers of `124m`. After one was killed, the others ran out of memory in the last round, and in a repeat one of them halted.
- **Cause:** Only graphs were checked against the memory that remains after a loss, since a worker maps the points that it takes over. But each of those has its state on the heap.
- **Fix:** The import of points has the same check. The cache budget now also counts the cosine norms.
- **Cost:** With three failure domains, a third fewer points are accepted.
- **Test:** `PointMemoryScenarioTest`.

Most jobs use only 16 to 24 of the 36 bytes that admission counts, and I first took that for the room. The histogram had 24 bytes a point in the last round, which left the smallest workers 2 MiB.
The check omits the model, and jobs on stored points.
