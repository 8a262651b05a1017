# A truncated part of an output passed if it was compressed

**Found by** a developer (model), on checking the limits of [sibling-file-hides-missing-part.md](sibling-file-hides-missing-part.md) and [truncated-part-fails-warm-start.md](truncated-part-fails-warm-start.md).

**Symptom.** A part of an output on the workers was cut to 100 rows and then compressed with gzip, zstd or bzip2. Jobs on the table completed on 5,376 of 19,858 rows.
A part that was cut after its compression failed a PageRank warm start, which should go on without it.

**Cause.** `OutputParts` accepted every compressed part that was not empty, and relied on the reader. The reader cannot know the size in `_GENERATION_PARTS`.

**Fix.** A part must have the recorded size, compressed or not. `Compression.hasContentBytes` takes it from a matching gzip trailer, and otherwise decompresses the file. A corrupt stream counts as missing; a disk error stays a read error.

**Rejected, not built.** The size in a zstd frame header would save the decompression, but a file that is cut after its header would still fail a warm start.

**Cost.** Each listing decompresses the zstd, bzip2 and multi-member gzip parts that its host sees, on one thread. For a part of 101 MB, one run in a new JVM took 0.09 s with gzip, 0.7 s with zstd and 9.8 s with bzip2.
A part that was shortened on purpose needs a `_MANIFEST`, as without compression.

**Tests.** Both tests of `CompressedPartScenarioTest` and the two `PartialOutputsTest.aPartThatWasTruncated…` tests failed before. `aPartMayBeCompressed` used the single byte `z` as a compressed part, and now uses real streams.
