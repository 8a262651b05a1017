# The disk of a last machine with two host names counted as shared

- **Found by:** a review (model) of the documents and the journal.
- **Symptom:** After the other machines were removed, a job succeeded without their shards.
- **Cause:** Two hosts listed the same inodes, and a removal erased the mounts that had shown the other machines' own disks.
- **Fix:** A removal [records the paths](sequence-of-one-machine.md) whose file system no remaining worker has. There, only a network file system counts as shared. Hosts on one machine have the same mounts, so a loopback cluster records nothing.
- **Cost:** Such a machine needs evidence, as it did before the removal.
- **Test:** `LostHolderScenarioTest.aLocalDiskIsNotSharedWithARemovedMachine` failed before.
