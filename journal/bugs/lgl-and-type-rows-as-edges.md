# An LGL file and a row of type names were read as edges

- **Found by:** an independent tester (model).
- **Symptom:** LGL's `# 1` was a comment, and its `target weight` lines were edges. `String,Nullable(String)` below a header was an edge.
- **Cause:** No rule knew LGL. A second header was found only if its fields were equal, in the first file, above 16 rows that link to each other.
- **Fix:** The suffix `.lgl` is refused, and so is a one-word comment among the edges if the file starts with other such comments. A row below a header is refused in every file if most of its fields are type names.
- **Cost:** Edges in sections such as `# 2019` and `# 2020` need `--comments true`. A first edge such as `long,text` needs `--ids string`. Both rules were [narrowed](new-checks-refused-valid-files.md).
- **Test:** `SyntaxInIdsTest.anLglFileIsRefused`, `.aRowOfTypeNamesIsNoEdge`, `.aRowOfTypeNamesInALaterFileIsNoEdge`.

An LGL file with one source and another suffix has the bytes of a commented edge list, and is read as one.
