# `--header true` dropped the first edge below a commented header

**Found by** an independent tester (model) of the fixes.

**Symptom.** With `# src<TAB>dst`, as `numpy.savetxt` writes it, PageRank read 199 of 200 string edges.

**Cause.** The comment counted as the stated header only above a row with a number.

**Fix.** A comment with the usual names of an edge's columns contradicts a first row that has none. The error asks for `--column-names`.
Taking the comment silently was rejected: it may describe a real header such as `citing,cited`.

**Cost.** That second file now needs `--column-names`. A commented header with unfamiliar names still equals prose above a header, so the option decides.

**Test.** `DroppedRowTest.rejectsAStatedHeaderBelowACommentedOne` failed before.
