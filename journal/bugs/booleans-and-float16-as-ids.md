# JSON's booleans and rounded float16 values became ids

- **Found by:** an independent tester (model).
- **Symptom:** `"dst": false` added the vertex 0. An Arrow float16 of 2049 was read as the id 2048.
- **Cause:** The JSON reader returned booleans as integers. A float16 was checked against the precision of float32.
- **Fix:** A boolean is a number only as a coordinate or a weight. A float16 id must be below 2,048.
- **Cost:** Such rows are bad rows.
- **Test:** `SyntaxInIdsTest.aBooleanOfJsonIsNoId`, `ArrowFormatTest.aFloat16ThatMayBeRoundedIsNoId`.
