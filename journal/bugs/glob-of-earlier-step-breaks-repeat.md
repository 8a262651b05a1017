# A repeated run is refused if a job reads an earlier job's output by a glob

**Found by** an independent tester (model), clients.

**Symptom.** One job writes `runs/{date}` on the workers, and the next reads `runs/*/components`. A repeated run exits with code 2, "already exists", instead of skipping the second job. No output is lost.

**Cause.** The repeat rewrites the first output, which changes its modification times. `RunKey.findResultId` identifies an input by its writer only if the location starts with that output.
By the code, a link or a parent directory has the same effect.

**Fix.** A run passes its rewritten outputs to the listing as `checksumDirectories`. In the input's version, their files count by a CRC-32C of all bytes instead of their times.
All other files keep their times. The keys are unchanged: the repeat finds the job by its versions, and only if that job's import saw the same names, sizes and samples,
since another command may have replaced the output between the listing and the import. A client that uploads computes the checksums itself.

**Failed attempt.** With the checksums in each host's digest, 6 of 14 repeats on two or three machines were still refused: a repeated export may give a part to another host.
These files now have one digest for all hosts (`ListingRulesTest.aVersionIgnoresWhichHostHasAFileOfAChecksumDirectory`).

Rejected:

- Matching the glob in `findResultId` would omit the glob's other files from the key, so a changed earlier night would be skipped: a wrong answer.
- Comparing names, sizes and content samples would miss a rewritten file of the same size.
- Keeping the modification time of an identical part does not help if another host writes that part.
- Replacing the rewritten files by the writer's identity is wrong for a glob that selects some parts, whose rows depend on the partitioning.

**Cost.** Each host reads the rewritten files that the input reaches once more, on one thread. Not measured. Other inputs cost one real path per file, after a job with an output on the workers.

**Limits.** If the repeat writes other bytes or parts, as a recomputed PageRank can, the input has changed and needs `--overwrite`. The comparison with the import covers only a main input that the workers list.

**Tests.** `RepeatedCommandTest.runSkipsAJobThatReadsARewrittenOutputByAGlob` failed before. `runDoesNotSkipAJobThatImportedOtherFilesThanItListed` and `ListingStageTest.identifiesAFileInAChecksumDirectoryByAllBytes` cover changed inputs.
