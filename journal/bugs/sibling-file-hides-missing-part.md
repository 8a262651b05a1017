# A file with a part's stem hid a missing or truncated part

**Found by** an independent tester (model), in the fix of [missing-parts-pass-check.md](missing-parts-pass-check.md).

**Symptom.** With an empty `part-00001.tsv.lock` beside a truncated or deleted part, jobs completed on 68,624 and 67,624 of 98,085 rows.

**Cause.** `OutputParts.comparePart` took every other file with the part's stem for its compressed form.

**Fix.** A file counts as the part only if it has at least the recorded size, or has a supported compression suffix and is not empty.

**Cost.** A part that was converted to a smaller file of another format needs a `_MANIFEST`.

**Second fix.** A large `part-00001.log`, or any `part-00001.log.gz`, still counted as the part. Now only the part's own name counts, with or without a compression suffix.
A part that was converted to another format therefore always needs a `_MANIFEST`, like a renamed one. `PartialOutputsTest.anotherFileWithTheStemOfAPartDoesNotReplaceIt` failed before.

**Not covered.** Content is not compared, so another file under the part's own name counts if it has the recorded size, which [now also applies to compressed files](truncated-compressed-part.md).

**Test.** `OutputAsInputScenarioTest.aJobRefusesATruncatedOrDeletedPartWithASiblingFile` failed before with `.lock`, `.gz` and `.download`.
