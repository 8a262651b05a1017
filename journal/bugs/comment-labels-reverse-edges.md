# More forms of leading comments reversed every edge

**Found by** an independent tester (model), fixes of the clients and readers.

| Comment | Cause | Fix | Test in `AmbiguousInputTest` |
|---|---|---|---|
| `# Columns:<TAB>dst<TAB>src`, `# Columns = dst src` | The label counted as a name. | `splitComment` removes every known label. | `readsTheNamesAfterAKnownLabel` |
| `# Columns: target page, source page` above another comment | The last comment won the tie. | A known label before a source and a target scores. | The same |
| `# Columns (TSV): dst src` | The label counted as names. | It is an unknown label, and so an error. | `doesNotIgnoreTheNamesAfterALabelWithPunctuation` |
| `# Joined on dst, then on src` | Only unequal word counts showed prose. | `then`, `ascending` and `descending` do too. | `takesNoNamesFromANoteWithEqualWordCounts` |
| `# Columns: source target` above `# dst src` | The comparison was asymmetric. | Both sequences are an error. | `rejectsALastCommentThatReversesAnEarlierHeader` |

Each test failed before. The list of words is no invariant: other prose with equal word counts has the form of `# target page, source page`.

**Cost.** The last three need `--columns`.

## Prose above a header refused a valid file

Since 8db32d26, `# src -> dst` above `# src dst weight` counts as a second header with `--columns src,dst`. Comparing only the relative order was rejected by reading: with the prose last, `dst` would select the weight without an error.
A [later rule](valid-text-and-json-refused.md) ignores such a comment.
