# One converter for the formats without a decoder of their own

JSON Lines, Arrow, edge arrays in `.npy` and adjacency lists all need the rules for ids, lists, bad rows and rounding. Each is a `RowSource` of boxed values, and the package `row` applies those rules once.
Text and Parquet keep their own decoders, so their speed is unchanged. Boxing costs the new formats an allocation for each scalar; float32 lists of Arrow are copied in bulk.

Millions of edges a second of one thread's CPU time, in the third pass over 5 million random integer edges, on a machine with a load of twice its cores:
Parquet 15.9, Arrow 11.0 (9.8 with LZ4, 7.7 with zstd), `.npy` 9.8, JSON Lines 1.6.

| Decision | Reason |
|---|---|
| `arrow-format` for the metadata, and our own access to the buffers | `arrow-vector` needs `--add-opens` and `Unsafe` in every JVM, and allocates outside the workers' memory budget. It was not tried. |
| Our own framing of Hadoop's Snappy blocks, around aircompressor's codec | A file that ends inside a block must be an error. |
| Our own framing of LZ4, around aircompressor's codec | Feather's default is LZ4 with linked blocks, which aircompressor cannot read. The first version used Commons Compress, and read 0.1 million edges a second. Prepending the window to a block as literals makes it independent, and gives 9.8 million. |
| An Arrow stream needs its end marker, which the specification makes optional | Otherwise a file that is cut between batches loses rows silently. |
| JSON Lines needs its suffix, and adjacency lists an option | No file that was delimited text changes its meaning. |
| A vector in a text field needs brackets | `1,5` may be a decimal comma. |
| Unsupported binary formats are named only once a NUL byte has failed the file | An id such as `ORC` cannot refuse a valid file. |
| `0,1` at the start of a `.csv.snappy` file stays ambiguous | pandas cannot write that codec, but Spark can write pandas' column names with it. |

## What each format accepts

| Format | Accepted |
|---|---|
| `.npy` | A 2-D array of floats, bfloat16 (dtype `V2`), integers or booleans of up to 64 bits, in either byte order and in C or Fortran order |
| `.fvecs`, `.bvecs`, `.ivecs` | Rows of an int32 length and float32, uint8 or int32 values, little-endian |
| `.fbin`, `.f16bin` or `.hbin`, `.u8bin`, `.i8bin`, `.ibin` | A uint32 row count and dimension count, then float32, float16, uint8, int8 or int32 values. Correct the row count of a cropped file. |
| Text | One point a line. A field may hold a vector: `[1.5, 2]`, `[1.5 2.]` or `{1.5,2}`. |
| JSON Lines, Arrow | One list column, or numeric columns |
| Parquet | One list column, one column of dense or sparse Spark ML vectors, or numeric columns |

Pages may be uncompressed or use Snappy, zstd, gzip or LZ4_RAW. Ids are strings, binary values, UUIDs, or integers in any numeric type that holds them exactly. Numbers are integer,
floating-point, decimal or boolean columns. `a.b` names a field of a struct. A null or a malformed sparse vector makes a bad row. Values in directory names, such as `day=3`, are not columns.
A named index of pandas is the first column of an edge. Indexes in `--columns` refer to the stored order.

In an array, only a first or last column that counts the rows looks like an id. A bad element of a list of targets is one bad row. Parquet outputs have version 1 pages, with plain and dictionary encodings.
Spark's tuples may have the escapes of Python 3 and JSON. For a SNAP file that starts with `# Undirected graph`, `--comments true` reads only the stored directions.
