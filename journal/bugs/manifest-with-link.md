# A manifest that listed a link reported it as missing

**Found by** an independent tester (model), inputs, on the fix of [linked-directory-read-twice.md](linked-directory-read-twice.md).

**Symptom.** A complete input failed with "the input lacks 1 of the 3 files", a regression against 83cadd4.

**Cause.** The listing dropped the link before any check of completeness saw it. Names such as `part-1-of-2` and the comparison with earlier listings had the same gap.

**Fix.** Each host reports the names that it drops, and all three checks count them as present. The manifest may be on another host, so filtering its entries locally was no option. The file is read once, as without a manifest; 83cadd4 read it twice.

**Cost.** `ListedInput` has one more field. Speed was not measured.

**Test.** `ListingCompletenessTest.acceptsAManifestWithOrWithoutALink`, and `countsALinkToAListedFileAsPresent` and `countsALinkToAListedFileInANumberedSequence` in `ShardHistoryScenarioTest`.
