# Truncated word2vec, SNAP and KONECT files were accepted

**Found by** a reader (model) of the code, as a lead.

**Symptom.** A file that was cut at a line break gave a result on the remaining rows, although its header states their number.

**Cause.** [The check of Matrix Market](truncated-text-accepted.md) left these out, because a sample made with `head` keeps its header.

**Fix.** They go through `DeclaredRowCounts` too. A point import reports its rows by file with the layout, before acceptance. Such a sample contradicts its own header, so the error names both remedies: correct the count, or pass `--comments true` for SNAP and KONECT.

**Cost.** Those samples now need that step. More rows than declared are still read.

**Test.** `DamagedFileTest.comparesAFileOfKonectOrSnapWithItsEdgeCount`, `comparesAWord2vecFileWithItsWordCountInOneProcess` and `JobArgumentsTest.aTruncatedWord2vecFileIsRejected` failed before.
