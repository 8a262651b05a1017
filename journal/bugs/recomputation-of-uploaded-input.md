# The result of an upload was recomputed from the workers' files

- **Found by:** independent tester (model).
- **Symptom:** The recomputation read whatever the workers had at the upload's path, and failed with a misleading "the files have changed".
- **Cause:** An ended job's record drops the list of uploaded files, which was the only sign of an upload.
- **Fix:** The record keeps `has_released_input`, and no recomputation starts. For jobs that ended in an earlier release, the comparison of input versions remains the only guard.
- **Cost:** None.
- **Test:** `RecomputeSafetyScenarioTest.theResultOfAnUploadIsNotRecomputedFromTheWorkersFiles`.
