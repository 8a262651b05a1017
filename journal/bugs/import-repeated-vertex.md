# A `--vertices` file that repeated one id exhausted the heap

- **Found by:** an independent tester (model).
- **Symptom:** 60 million rows, 90% of them one id, failed the import on workers of `512m`, with advice to add workers.
- **Cause:** Every listed row became a run, and no cut can divide the runs of one id among tasks.
- **Fix:** A page of listed ids has each id once, so an id occurs once in 32,768 distinct ids of a split, or in 512 KiB of them.
- **Cost:** One hash lookup for each row of `--vertices` or of a warm start's order. Not measured.
- **Test:** `RepeatedVertexTest`.
