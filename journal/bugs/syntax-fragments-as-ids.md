# Fragments of lists, calls and null markers became vertices

- **Found by:** an independent tester (model).
- **Symptom:** `(1, [4, 8])` with the advised `--adjacency-list` gave the vertices `[4` and `8]`. So did `1 -> 2`, `1 2:0.5`, `np.int64(7)` and Snowflake's `\\N`.
- **Cause:** `IdSample` knew only whole literals, and needed one in most *targets*, although a row with many targets has one opening bracket. The null markers lacked the escaped form.
- **Fix:** `IdSample` also counts open brackets, separators, calls with a literal, and ids with a value, and compares their count with the number of *rows*. It applies to every format. A tuple with a list and NetworkX's attributes are refused by name, before any advice.
- **Cost:** Ids of these forms in most rows need `--ids string`, as do `NaT`, `(null)`, `<null>` and `[NULL]`.
- **Test:** `SyntaxInIdsTest`.

Wrong guess: any id of only punctuation seemed a fragment, but existing tests have the valid ids `#` and `"`. Rejected: refusing all integer sources with string targets, which bipartite graphs have; and refusing every call, which call graphs have.
