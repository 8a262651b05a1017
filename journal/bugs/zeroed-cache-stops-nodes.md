# A partly written JVM cache crashed every start

**Found by** an independent tester (model), operator tools.

**Symptom.** With zeros in the second half of `cds/worker.aot`, as a power loss can leave them, every worker exited with code 134.

**Cause.** The caches were not synced before they were published, and the JVM verifies their checksums only on request.

**Fix.** They are synced, and every JVM has `-XX:+VerifySharedSpaces`. It then starts without a damaged cache.

**Cost.** `--version` took 1.08 to 1.14 s of CPU time, against 1.00 to 1.09 s, in three alternating runs on a loaded machine.

**Test.** `InstallationStateTest.aCommandIgnoresACacheWithZeroedPages` failed before. Its first version failed either way, because the command halts before the JVM writes its recording.
