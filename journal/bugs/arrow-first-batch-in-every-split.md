# Every split of an Arrow file decoded its first batch

- **Found by:** an independent tester (model); the other two causes by a review (model) of the code.
- **Symptom:** A default Feather file of 100,000 vectors exhausted a worker of 1 GiB, and an import of 615 MB from S3 downloaded over 18 GB.
- **Cause:** A buffer was always read whole, even for a sample of 32 rows in a split without a batch. Every split also read the header of each earlier batch, and decoded whole dictionaries to objects.
- **Fix:** `ArrowBuffer` keeps only a window of a buffer, and decompresses as a stream. A sample starts with 4 KiB, and the rows of a split share 16 MiB. A split of a file without a batch takes no sample. A file's footer gives the batches of a split, and earlier rows are counted only for an error. Dictionaries keep their stored form, and are read on first use.
- **Cost:** More CPU time for numbers; see below.
- **Test:** `ArrowFormatTest.aSplitWithoutABatchReadsNoBuffer`, `.aSplitSkipsEarlierBatchesByTheFooter`. `.readsABufferThatExceedsAWindow` covers the new code, and passed before too.

`FormatBenchmark`, three alternating runs on four cores of a loaded machine, in ns of CPU time for each row. All files have LZ4.

| Input | a15f75d7 | After |
|---|---|---|
| 6M integer edges | 50, 47, 53 | 65, 57, 75 |
| 100k points of 384 dimensions | 1400, 1200, 1600 | 1700, 1600, 2400 |
| 1.5M string edges | 220, 193, 247 | 213, 193, 200 |

Rejected: passing a task's memory limit to the reader would only turn the crash into a refusal of a default file.
A first test compared all bytes read with the file's size. It failed with the fix too, because a sample's window held the whole, highly compressed fixture.

## What remains

- A dictionary, and the data of string views, have random accesses. Each reading thread holds them whole (`ArrowFormatTest.aReaderHoldsOnlyAPartOfALargeDictionary`).
  A window would restart the decompression at each step back. A mapped copy would bound the heap, but readers have no directory for one, and each split would write it again. Neither was built.
- A window has at least 256 KiB, so a default batch of hundreds of scalar columns is still in memory at once.
- A stream has no footer, so each split reads the headers of the earlier batches: 4,916 requests and 1,516 MiB for 195 MiB on S3 at a15f75d7.
  The splits of one worker now share the ends of the batches, by the object's entity tag, so each worker scans a stream once (`ArrowStreamTest`). That scan is still sequential, and the cache has 16,384 batches.
  Searching for the first batch when a reader opens doubled that, since the import also opens each split to ask for its row count. It was undone for streams.
  Giving a whole stream to its first split would end the scans, but one partition would then have to hold a stream of any size.
