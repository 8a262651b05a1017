# Lone names split an adjacency list with punctuation at spaces

- **Found by:** an independent tester (model).
- **Symptom:** If most lines were names without targets, such as `Ann Lee`, a file with semicolons or commas gave ids such as `Roy;Ann`.
- **Cause:** [The earlier fix](lone-name-changes-delimiter.md) needed the punctuation in most sampled lines, to accept titles such as `Paris,_Texas` between spaces. The bytes of these two files have the same form.
- **Fix:** With string ids and without `--delimiter`, an unquoted id must not contain a delimiter that detection prefers to the detected one. The error names both options. Every row is checked, since the sample may have only lone names. A row of only URLs is exempt.
- **Cost:** Titles with commas between spaces or pipes, and ids with semicolons between commas, need `--delimiter`. Each id is scanned once for each preferred delimiter, which was not timed.
- **Test:** `AdjacencyDelimiterTest.aMajorityOfLoneNamesDoesNotOutvotePunctuation` failed before.

## Open: a comma in every line

Titles such as `Paris,_Texas` between spaces are split at the commas if every line with a space has one. The file has the form of `Ann Adams,Bob Clark`, so a refusal would cover every list of names with spaces. No rule was tried.
`AdjacencyDelimiterTest.titlesWithACommaInEveryLineAreNotSplitAtIt` is expected to fail.
