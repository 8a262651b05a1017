# A point whose first cell was a localized spreadsheet error was dropped

**Found by** an independent tester (model) of the fixes.

**Symptom.** `#NV,0.3,1.2` passed as a comment, which shifted the later labels.

**Cause.** Among numbers, only the English error values counted as cells.

**Fix.** So does any upper-case word after `#`, or a run of `#`, if the line has a row's columns.

**Cost.** A comment such as `#NODES,5` above two columns needs `--comments true`.

**Test.** `DroppedRowTest.rejectsALocalizedSpreadsheetError` failed before.
