# A run file refused an array of columns

**Found by** an independent tester (model), as a lead.

**Symptom.** `columns = ["src", "dst"]` gave "should be specified only once".

**Cause.** Every array became a repeated option.

**Fix.** `columns` and `column-names` are joined with commas, also under `file-option`.

**Test.** `JobArgumentsTest.aRunFileTakesColumnsAsAnArray` failed before.
