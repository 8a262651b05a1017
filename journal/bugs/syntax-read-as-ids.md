# Five further forms of text gave a wrong graph

- **Found by:** independent testers (model). Most were costs of [narrowing earlier rules](new-checks-refused-valid-files.md).
- **Tests:** `SyntaxInIdsTest` and `JsonLinesTest.positionsThatALongerRowShiftsAreRefused`. Each failed before.

| Misread | Cause | Now refused | Cost |
|---|---|---|---|
| `np.int32(7)` beside `np.int64(8)` became string ids. | Only calls with the most frequent name counted. | Every call of NumPy counts. Tables in memory with these types were read correctly. | |
| `text,text` below a header was an edge if an id was `text`. | A recurring type name was an id. | The row is a self-loop. | Such a first edge needs `--ids string`. |
| LGL with word sources and integer targets | It looked like `# edges` and `# end`. | A number follows the later comment. | Sections such as `# train` and `# test` need `--comments true`. |
| `10.0.0.2:5` in an adjacency list | It looked like a port. | The sources have no ports. | Such ports need `--ids string`. |
| `--columns 1,2` took `rel, page` from one longer row of JSON Lines, and `--max-bad-rows` skipped the others. | A longer row ordered the columns. | The positions select other keys in the first row. | Such files need names. |

A section of LGL is missed if its comment ends the reader's buffer, and found at the next one.

**What no rule can tell.** `ann<TAB>bob,eve` and `ann<TAB>Paris,Texas` differ only in their letters. So do a row of types `text,varchar` above the id `text` and the edge `String,Object` above the id `Object`, and, in a list of edges, a weight and a port after an address.
With `--ids string`, the user has stated that a row of type names is an edge. Refusing the second of each pair was tried, and refused valid files.
