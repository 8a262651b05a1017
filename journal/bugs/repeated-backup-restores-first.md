# A repeated backup restored the first one

**Found by** an independent tester (model), operator.

**Symptom.** The manual's backup command, run on two nights, gave a restore without the second night's dataset. The restore's last step would then have deleted its blocks.

**Cause.** `cp -a` nests its source in a target that exists, and the coordinator ignores the nested directory.

**Fix.** The command copies to a temporary directory and renames that, and keeps the earlier backup under a numbered name.

**Rejected.** `cp -aT` alone would merge two logs.

**Test.** `OperatorProcedureTest.aRepeatedBackupHasExactlyTheLatestFiles`, which runs the manual's line, failed before.
