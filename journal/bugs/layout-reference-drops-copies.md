# A graph job lost both copies of a block when work moved

**Found by:** two developers (models), whose simulator tests failed with `DATA_LOST`. The bug was in no release: [the comparison with the manifest](copies-matched-by-id-alone.md) introduced it.

**Cause.** A graph's layout is committed before its blocks are encoded, so its references have only an id. Both holders compared their files with length 0 and reported them lost. I had assumed that every reference is complete, and had not run the cluster simulation.

**Fix.** A reference of length 0 matches by id. A reader's expectation no longer removes a copy; only the leader's does.

**Test:** `ReplicaEvidenceTest.referenceOfALayoutHasOnlyAnId` and `readerWithAWrongChecksumLosesNoCopy`, `AdmissionDeadlockScenarioTest`.
