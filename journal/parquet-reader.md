# Reading Parquet pages directly

## Problem

On a new JVM and one core, Parquet was by far the slowest input: 2.3 s for 3.75 million edges, against 0.4 s for the same edges as text, and 3.1 s for 300,000
vectors of 128 floats, against 0.2 s as `.npy`. parquet-java decodes one value per call, and loads a whole row group before the first row, which also made a sample of rows expensive.

## Steps

CPU seconds of `FormatBenchmark` on one core of a busy AMD EPYC, without an AOT cache, on files with PyArrow's defaults. Each cell is the first pass / the fastest pass,
over three runs or more, each beside a run of 637f048.

| Reader | Integer edges | float32 vectors | float64 vectors |
|---|---|---|---|
| parquet-java's column reader (637f048) | 2.33-2.48 / 0.30-0.33 | 3.05-3.22 / 0.87-1.04 | 3.99-4.83 / 1.72-1.83 |
| Pages on demand, levels and values in batches (01e0113) | 2.24-2.76 / 0.23-0.35 | 1.79-2.86 / 0.38-0.43 | 3.53-4.99 / 1.22-1.37 |
| Also the Thrift footer without `ParquetFileReader`, reused buffers and bulk copies (52c8dfb) | 1.20-1.66 / 0.13-0.15 | 1.10-2.03 / 0.23-0.36 | 2.26-2.73 / 1.03-1.20 |

Batches were expected to fix the first pass too, but did nothing for edges: that time is mostly class loading and compilation. With an AOT cache,
a first pass over the edges takes 0.60-0.91 s, against 1.14-1.65 s.

Snappy is now 33% of the samples for edges and 71% for float64 vectors. In one run each, the native snappy-java gave 0.97 / 0.11 s against 1.18 / 0.13 s for edges,
1.83 / 0.84 s against 2.72 / 1.09 s for float64, and no gain for float32. It was not adopted: it unpacks a library into the temporary directory, so the default codec would
fail where that is mounted `noexec`. The trial replaced one call in `PageCodecs`, and has no commit.

## Cost and check

Stagger now decodes the plain, dictionary and run-length encodings itself. Delta and byte-stream-split pages still go through parquet-java.
400 random PyArrow files, over types, codecs, encodings, page versions and page sizes, were compared value by value. That found one bug, in 32-bit dictionaries of more than 512 entries.
