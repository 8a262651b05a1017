# One isolated vertex with a space split an adjacency list at spaces

- **Found by:** an independent tester (model).
- **Symptom:** With the line `Zoe Young` among lines such as `Ann Adams<TAB>Bob Clark`, first names and surnames were ranked. A shard of only such lines became edges.
- **Cause:** The delimiter that splits the most lines won, but a line without targets needs none. Each file chose its own.
- **Fix:** Unless all fields are integers, a preferred delimiter stands if it is a tab, a comma in a `.csv` file, or splits most lines. The lone line is then an error that names `--delimiter`. All files with string ids need the schema's delimiter, and a file without targets defines the schema last.
- **Cost:** String ids with both tabs and spaces as delimiters, shards with different ones, and titles with spaces between them and a comma in most lines need `--delimiter`.
- **Later:** A majority of lone names still outvoted punctuation. [That is now refused](lone-names-outvote-punctuation.md).
- **Test:** `AdjacencyDelimiterTest` failed before.

The same tester found that any one-word comment in an adjacency list was refused as LGL, even with `--comments true`. That reader had copied only a part of the check; both now use `LglSections`.
`.aCommentOfOneWordIsAnLglSectionOnlyInSuchAFile` failed before.
