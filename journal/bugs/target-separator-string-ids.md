# `--target-separator` made strings of integer ids

- **Found by:** an independent tester (model).
- **Symptom:** `1000,1001|1002` gave string ids, so `wcc` labelled components with vertex indexes. Parquet, Arrow and JSON Lines did the same.
- **Cause:** The id type came from the undivided field.
- **Fix:** `TargetList` classifies the targets of the first rows as if each had a field of its own, in every format. Parquet no longer reads `07` as 7 without `--ids integer`.
- **Cost:** A later target that is no integer is now a bad row, as with one edge a row. The listing reads one sample of the target column.
- **Test:** `IdRulesTest.theElementsOfTargetListsDecideTheIdType`, `.aLaterElementWithAnotherSpellingIsAnError`.

Rejected: taking the type from the sources alone would refuse integer sources with string targets. Counting `|` as punctuation of numbers would refuse composite ids such as `1|2` without the option.
