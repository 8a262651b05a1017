# A repeat on replicated shards was refused if each command missed another machine

**Found by** a developer (model), as the limit of [replica-changes-run-key](replica-changes-run-key.md).

**Symptom.** Each shard was on two of three machines, with a `_MANIFEST`. A run and a keyed command completed without one machine. Their repeats without another exited with 2, "already exists".

**Cause.** One shard had no copy in both listings, and its copies had different times. That looks like an edit outside the content samples.

**Fix.** This needs an absent machine in both listings. So only a listing with an absent machine, a manifest and separate directories requests the CRC-32C of every file, in the second pass that compares copies.
If all files have one, the version includes their digest, and two such versions are compared by it alone. Any other pair is compared as before. The keys are unchanged.
Checksums in every listing were rejected, since each ordinary night would read its input twice.

**Cost.** While a machine is down, the listing of a `run` or `run_job` reads all live copies of such an input, on one thread per machine, and an import also checksums the files with one live copy. Not measured.
If the first machine lacks the manifest, this also precedes the refusal of an incomplete input. A version grows by 17 bytes.

**Limit.** A listing without an absent machine has no checksums. If copies are then added on another machine and the original's is down, the input counts as changed.

**Tests.** `ListingRulesTest.aVersionMatchesThatOfAnotherHostsCopy` was expected to fail. Its listings had no checksums, which no safe rule can match; it now runs both passes, and also checks an edit.
`test_versions_without_a_common_copy_match_only_by_checksums` covers Python.
