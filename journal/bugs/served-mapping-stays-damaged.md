# Retries kept a damaged mapping in service

**Found by:** an independent tester (model), core, by reading. In the simulator, with the other holder down, a reader that retried every 500 ms got a checksum error each time, and the holder never reported the damage.

**Cause.** `ChunkServer` verified a block when it mapped it, and kept the mapping until no request had arrived for 2 s. Only the reader noticed later damage, and its retries kept the mapping.

**Fix.** A request for offset 0 starts a download. If the mapping was verified 2 s ago or more, the server maps and verifies the block again. That serves an intact file, and reports a damaged one as lost.

**Rejected.** Verifying each chunk checksums every byte once more for each reader. A fixed lifetime for mappings verifies a large block repeatedly during one slow download.

**Cost.** At most one more verification of a block in 2 s, during which its other readers wait. It was not measured.

**Test:** `ReplicaEvidenceTest.retriedReadsDoNotKeepADamagedMapping`. `SimulatedDisk` maps a copy, so the test damages the mapping through a listener.
