# `# Joined on: dst, src` reversed every edge

**Found by** the developer (model) of [the earlier fix](comment-about-row-order-reverses-edges.md). The second row was a lead; the others came from a search for the same mistake.

| Input | Misread |
|---|---|
| `# Joined on: dst, src` or `# Joined on dst, src` as the last comment | Every edge was reversed. |
| Two comments with the names of `--columns` in different orders | One was chosen silently. Two `#` comments with the same spelling were already refused, but not `%` comments or another letter case. |
| `# target source` above `# Joined on: src, dst` | The note hid the header. |
| `# Joined on: link, page` with `--column-names page,link`, or beside a shard with `# page link` | The columns were matched with the note's order. |

**Cause.** A comment was a header unless its label had a key word of a note, and any `--columns` or `--column-names` skipped that check.

**Fix.** A comment changes the order of columns only if it has just names, if its label is known to declare columns (`Columns:`, `Format:`, `Each line:`), or if `--columns` selects its names. Otherwise a change of order is an error.
So are two comments that would select different columns. `FileHead.Header.NOTE` carries the doubt to other shards and to `--init`. The list of ambiguous key words and the rule about a comment's position are deleted.

| Rejected option | Why |
|---|---|
| Ignore every unknown label | `# Edges: dst src` is a header, so that reverses edges too. |
| Also delete the known notes, such as `Sorted by:` | It refuses files that have one meaning. |

**Cost.** A header that reorders columns and has an unknown label (`# Edges: dst src`), or id names with unequal word counts (`# target page, source`), needs `--columns`. 83cadd4 read them.
Its manual promised only "a comment with one word for each column", and 637f048 took no names from comments.

**Tests.** `AmbiguousInputTest.takesNoNamesFromALastNoteWithAnUnknownLabel` and, in `DroppedRowTest`, `rejectsProseAroundNamesThatWouldReverseEdges`, `rejectsSelectedNamesThatTwoCommentsListInDifferentOrders` and the three `rejectsANoteThatWould...` failed before.
`ordersColumnsByACommentThatDeclaresThem` is a control. `ClusterCommandsTest.matchesInitialCentroidsByColumnName` covers `--init`.
