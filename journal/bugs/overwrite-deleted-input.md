# `--overwrite` deleted the job's own input

- **Found by:** independent tester (model), clients.
- **Symptom:** An input inside the output was deleted if a glob, a link or a side input named it.
- **Cause:** Both clients compared locations, and Python only the main input's text.
- **Fix:** If the output exists, the clients list each input and compare real paths. A side input may only be parts of the replaced output. `job result` and `export_result` check the inputs too (see [side inputs](job-result-deletes-side-input.md)). The [workers check](http-export-deletes-input.md) the outputs that they publish.
- **Cost:** An overwrite lists the inputs on the client. Not timed.
- **Test:** `OutputReplacementTest.findsAnInputInTheOutput`, `UsageTest.rejectsAnOutputThatAGlobOrADirectoryOfTheInputReaches`, `test_input_protection.py`.
