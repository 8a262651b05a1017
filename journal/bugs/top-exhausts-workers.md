# `--top 1000000` exhausted the heap of every worker

- **Found by:** an independent tester (model).
- **Symptom:** With ids of 170 bytes, three workers of 768 MiB collected garbage until they were down, in every attempt of the export.
- **Cause:** Each worker held up to three sets of N lines, and copied a whole set into messages at once. N bounds the count of the lines, and nothing bounded their bytes. Messages to a paused collector queued without a limit too.
- **Fix:** `TopRows` is an external merge sort with a buffer of 4 MiB, which spills to the worker's data directory, or to the client's temporary directory. Rows travel in pages of 256 KiB, each after the receiver has added the previous one. See [top-rows](../top-rows.md).
- **Cost:** A `top.tsv` of more than 1 MiB needs temporary disk space, of up to about four times its size for each of a worker's two sets. A full disk fails that export with "cannot write to". A task's report waits for one round trip for each page.
- **Test:** `ExportStageTest.topRowsInFlightAreBoundedInBytes`, `TopRowsTest.longRowsAreMergedOnDisk`.

Refusing an export whose lines exceed an estimate was rejected: the lengths of the highest ids are unknown before the export, and the job is valid.
