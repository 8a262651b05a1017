# Interrupted snapshot transfers leaked directories

- **Found by:** a developer (model), from Ratis's source. An independent tester (model), durability, later counted 9,539 of them.
- **Cause:** Ratis creates a directory under `tmp` for each transfer, and removes it only on success.
- **Fix:** `SnapshotInstaller` empties `tmp` at the first chunk of a transfer. Peers' requests run one at a time, so no other transfer can continue. At most one directory remains.
- **Left as it is:** a coordinator exits on a full disk, as documented, and on an append that its log rejects, after which Ratis would never start an election. Each is one failure, which the others tolerate.
- **Test:** `PeerRequestFilterTest.snapshotTransferDeletesTheFilesOfInterruptedOnes`.
