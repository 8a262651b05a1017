# Data with the name of documentation was skipped

- **Found by:** a review (model) of the changelog.
- **Symptom:** `README.csv`, and rows in `state.json`, `dataset_info.json` or `dataset_dict.json`, were omitted from a directory.
- **Cause:** Only the name decided.
- **Fix:** `README` with the suffix of a data format is read. The JSON files are skipped only with Hugging Face's content: one object, which in a state has `_data_files`.
- **Cost:** One small read for each such JSON file.
- **Test:** `DocumentationFilesTest.readsDataWithTheNameOfDocumentation`, `HuggingFaceFilesTest.aStateWithRowsIsData`. `skipsDocumentationButNoData` now has JSON in `dataset_info.json`, in place of `1 2`.

**What remains:** `README`, `README.txt` and `LICENSE` are skipped whatever they hold. Their content cannot decide, since a line such as `MIT License` is also a valid edge.
