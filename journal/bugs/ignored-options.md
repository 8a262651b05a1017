# Options were accepted and ignored

- **Found by:** a review (model) of the code, after the run file's `centroids`.
- **Symptom:** Points took `--target-separator` and `undirected`; edges took `--file-order` and `--allow-rounding`; side inputs took all of them. `--column-names dst,src` did not reverse an array. An export of clusters took `top`, and `--detach` took the options of an output. A run file's top-level `overwrite` beat a job's `overwrite = false`.
- **Cause:** The coordinator had one set of options for all inputs. The other cases had no check.
- **Fix:** `JobSpecs` has the options of each kind of input, which covers every interface. The others are refused where they are read. A job's `overwrite` overrides the top-level key, and the command line overrides both.
- **Cost:** A command with such an option now exits with 2. Points already failed with `--weighted` or `--adjacency-list`, but only in the import.
- **Test:** `JobArgumentsTest.anOptionThatWouldBeIgnoredIsRejected`, `.anOptionOfAnotherInputIsRejected`, `.clustersHaveNoTopRows`, `.aJobOfARunFileMayRefuseToOverwrite`; `BinaryFormatsTest.anArrayTakesNoColumnNames`.

Still without effect: the dialect of text for other formats, since an input may mix them; `init.ignore-unmatched`; the format options of the other kind of input in `verify`; and an unknown key of a Java `JobOutput` in the download of a running job's round.
