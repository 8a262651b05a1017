# A keyed warm start of 637f048 conflicted after the upgrade

**Found by** an independent tester (model), operator tools.

**Symptom.** The same command exited with 2: "other inputs or parameters".

**Cause.** The newer client adds format options to a warm start from an output, and the key compared them.

**Fix.** The key ignores a warm start's options, unless the job has a fixed round count. A stored entry of this kind changes no state under either rule.

**Test.** `RepeatedCommandTest.aKeyIgnoresTheFormatOptionsOfAWarmStart` failed before.
