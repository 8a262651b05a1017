# `# Sorted by: dst, src` reversed every edge

**Found by** an independent tester (model), publication and input.

**Symptom.** With that comment above `# page<TAB>link` or above prose, a job was `COMPLETE` with the ranks of the reversed graph (L1 error 0.67).
It is a regression of [the search for a header above other comments](commented-header-above-other-comments.md). As the last comment, the line named the columns before that too.

**Cause.** Any label before a list of names counted like `Columns:`, and recognized names in any comment won over unfamiliar ones in the last.

**Fix.** A comment about the order of rows (`Sorted by`, `Index:`, `Primary key:`, `sort=`) names no columns, in any position.
Another comment above the last one is an error if it would reorder the columns, and either has an unknown label or precedes a comment with the delimiter and the field count of a row. `--columns` resolves it.
The comment with the most names that options select is the header, since `# link graph` below `# page link` hid it from `--columns page,link`.

| Rejected option | Why |
|---|---|
| Undo the earlier fix | `# dst src` above a note would be read by position again, which also reverses every edge. |
| Ignore every unknown label | `# Edges: dst src` is a header, and `# Joined on: dst, src` is none. |
| Refuse an unknown label in the last comment | Both releases read `# Each line: dst src` correctly. |

**Cost.** The ambiguous files need `--columns`.

**Tests.** `DroppedRowTest.takesNoNamesFromACommentAboutTheOrderOfRows` and `rejectsAnUncertainCommentThatWouldReverseEdges` failed before. `acceptsALabelledCommentThatIsCertainOrKeepsTheOrder` is a control.

**Later.** As the last comment, `# Joined on: dst, src` still reversed the edges. [Its fix](unknown-label-reverses-edges.md) replaced the key words below.

**Regressions of that fix.** A further tester (model) found that it ignored the headers `# Edge index: dst, src` and `# Column keys: dst, src`, and took `# Sorted by columns: dst, src`, or a note above a comment on row order, for a header. Each reversed every edge.
Only the certain forms are now ignored. Any other label with `index`, `key` or `sort` that would reorder the columns is an error that asks for `--columns`. Six more cases of `DroppedRowTest` failed before.
The next tester (model) reversed the edges with `# Edges grouped by key: dst src` and `# join_key: dst, src`. These and `# Sorted by columns:` are now such errors too; three cases failed before.
