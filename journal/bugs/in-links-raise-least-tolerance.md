# Many in-edges from one unit raised the least tolerance

- **Found by:** an independent tester (model).
- **Symptom:** With 3 million edges to one vertex, `--tolerance 4e-11` failed after acceptance. The manual allows 4e-12.
- **Cause:** A row's chunks of 256 edges were added in sequence, so the rounding depth grew with the row's length.
- **Fix:** Chunks are combined pairwise, in near and far rows. A row of 100,000 edges has a depth of 272 instead of 652.
- **What remains:** Sections of different workers are still combined in sequence. By the formula, 250 of them add about 1e-12, which the manual now states.
- **Cost:** Only rows of over 256 edges take the new paths. Speed was not measured.
- **Test:** `IntermediateValuesTest.manyInEdgesFromOneUnitAllowTheDocumentedTolerance` failed before. `LargeIndexTest` asserts the new depth.
