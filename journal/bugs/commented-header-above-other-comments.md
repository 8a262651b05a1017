# A commented header was ignored if another comment followed it

**Found by** an independent tester (model) of [the earlier fix](commented-header-drops-row.md), as a lead.

**Symptom.** Below `# src dst` and `# crawled on Monday`, `--header true` dropped the first of three edges, and the first of three points below `# a,b,c,d`.
Reproducing it showed a second misread: below `# dst src` and a note, every edge was reversed. 83cadd4 does both.

**Cause.** Only the last comment could name the columns.

**Fix.** The last comment whose words are recognized as names does: usual names, a source and a target, an id and a value, single letters, or a name that an option selects.
Without one, the last comment counts as before. Words above numbers are now always accepted as the header that `--header true` states; the earlier fix refused them below `# src dst`.

| Rejected option | Why |
|---|---|
| Any comment with one word for each column | `# my graph` would turn the stated header `0,1` into an edge. |
| Names that contain blanks | `# to Ann, from Bob` would reverse the edges. |

**Cost.** A stated header of unfamiliar words above string ids needs `--column-names` below `# src dst`, now also if other comments follow. It has the bytes of a first edge.

**Open.** `# parent child / # crawled on Monday / 5<TAB>6 / 6<TAB>7` with `--header true` is two edges below a commented header, or prose above the header `5<TAB>6` and one edge, as with `# my graph` and pandas' `0<TAB>1`.
The option decides. `AmbiguousInputTest.keepsTheFirstRowBelowUnfamiliarCommentedNames` is expected to fail.

**Tests.** `DroppedRowTest.findsACommentedHeaderAboveOtherComments`, `ordersColumnsByACommentedHeaderAboveOtherComments`, `selectsColumnsByTheNamesOfAnyLeadingComment` and `skipsAStatedHeaderAboveNumbersBelowACommentedOne` failed before.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
