# Workers left a native library in the temporary directory

- **Found by:** an independent tester (model).
- **Symptom:** Each worker that had written Parquet left `snappy-*-libsnappyjava.so` after `cluster stop`.
- **Cause:** parquet-java compresses with snappy-java, which extracts its library and deletes it only at a normal exit of the JVM.
- **Fix:** `SnappyCodecFactory` compresses with aircompressor, which already decompresses pages.
- **Cost:** Not separable from the noise of a loaded machine. A local job with 1.5 million string ids and a Parquet output took 13.6 to 16.2 s of user time before, and 14.4 to 16.3 s after; an earlier series gave 13.5 to 14.3 s and 15.7 to 17.7 s. The newer build had other changes too, and was slower with TSV as well. The output has the same size.
- **Test:** `test_a_parquet_export_extracts_no_native_library`.
