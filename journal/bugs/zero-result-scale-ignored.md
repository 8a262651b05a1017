# A `resultScale` of 0 was ignored

**Found by** an independent tester (model), core.

**Symptom.** A custom job's value 7 with the scale 0 was exported as 7.

**Cause.** In a manifest, 0 also means that the job has no scale.

**Fix.** The factor 0 is stored as -0.0, which protobuf and JSON both keep.
An optional field was rejected: the HTTP reply would send 1 for none, and a client of an earlier cluster would then multiply its 0 into every table.

**Cost.** None. Stored results of earlier releases keep their values.

**Test.** `CustomJobIsolationTest.aResultScaleOfZeroGivesZeros` failed before.
