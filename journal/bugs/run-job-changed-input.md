# Python's `run_job` returned the result of earlier input files

**Found by** a review of the documents (model).

**Symptom.** After the input files changed, the same key returned the old output. The manual said so.

**Cause.** The key covered only the location.

**Fix.** A keyed call lists each input on the workers, and stores the digests in `fingerprints`. Another digest raises `CONFLICT`. An input that is gone has no digest, so an accepted job still needs no files.

**Cost.** One listing for each input of a keyed call. Returning an existing output now needs the cluster.

**Test.** `test_changed_input_conflicts_and_deleted_input_does_not` failed before.
