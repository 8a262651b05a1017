# A move rounded values out of a job's valid range

- **Found by:** an independent tester (model).
- **Symptom:** After a preemption notice, a linear job with `value >= 0.15` failed with "the job computed the invalid value 0.14999999850988388".
- **Cause:** A move sent values with 25 fraction bits, without a test of `isValidValue`.
- **Fix:** A unit moves in the compact format only if all rounded values are valid, and its header names the format. The rounding of a sweep's changes keeps the unrounded value if both roundings are invalid; that case is from reading, and has no test. Backups, pushes and solves already tested their values.
- **Cost:** A move encodes its values twice, and sends 16 bytes a vertex instead of 8 for such a job. Speed was not measured.
- **Test:** `IntermediateValuesTest.aMoveKeepsValuesValid` failed before.
