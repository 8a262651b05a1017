# Reads and repair trusted any file with the right id

**Found by:** a design review (model). After a metadata restore, two contents had one id.

**Cause.** A read compared a file with its own trailer, and repair reported any indexed file as a copy.

**Fix.** Reads and downloads compare the manifest's length and checksum. A holder reports a mismatch in its heartbeat; the leader compares it with the manifest and has the copy replaced. Repair verifies an existing file first. A submission with an altered block handle is invalid input.

**Rejected or wrong.** The first version let the holder drop a copy on the reader's word, which [lost data](layout-reference-drops-copies.md).

**Cost.** Protocol: `CopyRequest` and `FETCH` carry the length and checksum, and `Heartbeat` has `disputed_blocks`.

**Test:** `ReplicaEvidenceTest`, `DifferingCopyScenarioTest`.
