# A file with a part's stem hid a missing or truncated part

**Found by** an independent tester (model), in the fix of [missing-parts-pass-check.md](missing-parts-pass-check.md).

**Symptom.** With an empty `part-00001.tsv.lock` beside a truncated or deleted part, jobs completed on 68,624 and 67,624 of 98,085 rows.

**Cause.** `OutputParts.comparePart` took every other file with the part's stem for its compressed form.

**Fix.** A file counts as the part only if it has at least the recorded size, or has a supported compression suffix and is not empty.

**Cost.** A part that was converted to a smaller file of another format needs a `_MANIFEST`.

**Not covered.** Content is not compared, so an unrelated file with the part's stem that meets either condition still counts as the part.

**Test.** `OutputAsInputScenarioTest.aJobRefusesATruncatedOrDeletedPartWithASiblingFile` failed before with `.lock`, `.gz` and `.download`.
