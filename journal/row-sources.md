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
