# Arrow applied the rules of text to binary ids

- **Found by:** an independent tester (model).
- **Symptom:** MD5 digests were refused as lists, and then for their blanks. `FixedSizeBinary` was an unsupported type.
- **Cause:** Only the Parquet reader exempted binary columns.
- **Fix:** Both use `StringIdRules.containsBinaryId`. Arrow reads fixed-size binary values, and spells a UUID as Parquet does.
- **Cost:** None.
- **Test:** `ArrowFormatTest.binaryIdsAreReadVerbatim`.
