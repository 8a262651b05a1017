# Five more inputs were misread without an error

- **Found by:** an independent tester (model), as leads.
- **Fix:** Each is refused, and its test failed before.

| Input | Misread | Test |
|---|---|---|
| A masked array as points or centroids in Python | Its no-data or fill values were coordinates. | `test_masked_arrays.py` |
| An output's centroids of `x,y`, and points of `y,z` | Only a permutation of all names was noticed, so `y` was paired with `x`. | `InitialCentroidsTest.anOutputsCentroidsAreMatchedByNameThroughALink` |
| JSON Lines with `--id-column 1`, and a longer row that starts with another key | That key was the id. Only `--columns` was checked. | `JsonLinesTest.thePositionOfAnIdThatALongerRowShiftsIsRefused` |
| An adjacency list that ends in Ctrl-Z | It was a vertex. | `AdjacencyDelimiterTest.theEndOfFileMarkOfDosIsNoVertex` |
| LGL with word sources and negative targets | It was an edge list, since a target had to start with a digit. | `SyntaxInIdsTest.anLglFileWithWordSourcesIsRefused` |

**Cost.** Points whose names are renumbered, such as `x1,x2` for centroids of `x0,x1`, need the centroids' columns by position.

**Remains.** Names above 4,096 characters in all are recorded as digests, which show only a whole permutation. A title of one word in an adjacency list has the form of an isolated vertex.

An independent tester (model) then showed that a list of masked rows still lost its mask. It is now converted with `numpy.ma.asarray` (`test_a_list_of_masked_rows_is_refused`).
