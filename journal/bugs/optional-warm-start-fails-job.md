# The warm start of a PageRank to a tolerance failed its job

**Found by** an independent tester (model), clients.

**Symptom.** `has different content on hosts` after a download had overwritten one machine's output, and `the client may have only its own parts` after the other machines had deleted theirs.

**Cause.** Both checks protect required inputs, but also applied to a warm start that cannot change the answer.

**Fix.** For such a warm start, the listing skips the files without a generation beside an output unless there is a manifest, and the client uploads the parts that it has. With `--rounds`, both checks remain.

**Failed attempt.** Skipping only the files with the name of a part left `several rows for id`: the other files of a download repeat ids.

**Cost.** Older or missing ranks can cost rounds.

**Not covered.** Two different files of one name, both without a generation, are still an error.

**Test.** `OutputAsInputScenarioTest.aWarmStartSkipsFilesWithoutAGeneration` and `UploadCompletenessTest.uploadsOneMachinesPartsOnlyAsAnOptionalWarmStart` failed before.
