# Two compressed copies of a file were both read

- **Found by:** an independent tester (model), formats.
- **Symptom:** `b.csv.gz` beside `b.csv.bz2` gave 4,500 edges instead of 3,000.
- **Cause:** A compressed name was compared only with uncompressed names, and only within one host's listing.
- **Fix:** All names are compared without their compression suffixes, also in the merged listing.
- **Cost:** None measured.
- **Test:** `ListingCompletenessTest.refusesTwoCompressedCopies`, `ShardListingScenarioTest.aCompressedCopyOnAnotherHostFailsTheJob`.
