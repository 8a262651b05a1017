# New checks refused valid files

- **Found by:** an independent tester (model), before the release.
- **Symptom:** The files below, which the previous release read correctly, were refused.
- **Cause:** Each rule matched the form of one field or line, and ignored the evidence of the other rows.
- **Test:** `SyntaxInIdsTest`, `ArrowFormatTest.aNamedRangeIndexIsAColumn`.

| Refused | Fix | Cost |
|---|---|---|
| A first edge `String Object` | A type name is an id if it recurs in the first rows, or with `--ids string`, which the error names. | With that option, a real row of types is an edge. |
| `Heat_(1995)`, `ls(1)` | Calls with a number count only if they have the same name, which does not end in `_`. | |
| `10.0.1.2:443` | An IPv4 address with a port is no id with a value. | An address with an integer weight is one id. |
| `Paris,Texas` | Two plain words with a comma are a name, unless one is among the sources. | Lists of at most two plain words are single ids if the first rows do not link to each other. |
| `# edges` and `# end` around edges | LGL needs rows of a target and an optional number, and an integer source above integer targets. | LGL with words as sources and integers as targets is recognized only by its suffix. |
| Arrow points with a named `RangeIndex` | The index is a column of points only if an option selects it. | |

Arrow edges `page, link` beside the `RangeIndex` `edge_id` remain refused, as in Parquet. They have the form of `link, clicks` beside the index `page`, which gave a [wrong graph](arrow-range-index-dropped.md). `--columns` selects either.
