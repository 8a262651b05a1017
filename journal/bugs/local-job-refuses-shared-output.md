# `--local` refused a whole output on shared storage

**Found by** an independent tester (model), clients.

**Symptom.** `_GENERATION does not exist on hosts [...]` for a table that `--output-on-workers` had written to shared storage.

**Cause.** The export listed all of its hosts in `_GENERATION_HOSTS`, and a cluster of one host cannot tell that a directory is shared.

**Fix.** If the hosts of an export have staged one directory in all, the root replaces the list by a single host before the publication.

**Cost.** One more synced file for such an export. An output that already lists all hosts needs a `_MANIFEST` or a new export.

**Test.** `OutputAsInputScenarioTest.anOutputOnSharedStorageNeedsOnlyOneHost` failed before.
