# A Hugging Face dataset's cache was read as further rows

- **Found by:** an independent tester (model).
- **Symptom:** A directory with `cache-<fingerprint>.arrow` gave twice the labels, all shifted.
- **Cause:** The listing dropped `state.json` by its name, and never read which shards it lists.
- **Fix:** `HuggingFaceFiles` reads `_data_files`. It skips unlisted caches, and refuses other unlisted Arrow files. Without a state, as under a glob, it refuses a cache beside another version. A `state.json` without `_data_files` is data.
- **Cost:** One small read for each such directory.
- **Test:** `HuggingFaceFilesTest`. `DocumentationFilesTest` now has a real state in place of the text `1 2`.
