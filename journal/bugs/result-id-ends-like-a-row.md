# A TSV output with a tab, a number and a line break in an id could not be read

**Found by** a developer (model), as the gap of [warm-start-own-output.md](warm-start-own-output.md).

**Symptom.** A warm start failed if a split started in such an id.

**Cause.** The reader of a split assumed that its first line that ends like a row is outside quotes. The file is not ambiguous.

**Fix.** `ResultQuotes` scans backwards from that line. It stops at the first quote that can only open or only close an id, or after 1 MiB without one, since no id is longer. The format is unchanged.

**Cost.** Each split but the first of a file reads up to 1 MiB more, and fetches 8 MiB more of an upload. Speed was not measured.
A quote at the start of a line and before a tab, a number and a line break decides nothing. An upload with only such quotes for 8 MiB, none over 1 MiB apart, is refused with the advice to use Parquet.

**Test.** `ResultRoundTripTest.readsAnIdWithALineThatEndsLikeARow`, `readsRandomIdsWithLinesThatEndLikeRows`, `readsAnIdOfTheMaximumLengthWhoseLinesEndLikeRows` and `UploadedQuotesTest.readsAWarmStartWhoseIdsHaveLinesThatEndLikeRows` failed before.
