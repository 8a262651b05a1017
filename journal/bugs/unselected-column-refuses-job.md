# A column that the job did not read got it refused

**Found by** an independent tester (model), clients.

**Symptom.** 300,000 edges beside a 1 KB text column in Parquet were refused: "needs about 2,307 MiB".

**Cause.** The estimate before reading used the size of the whole file. Text had the same mistake, for graphs and points.

**Fix.** With `--columns`, each host measures the selected share of its first file with rows: from the footer of Parquet, or the first rows of text. The largest share scales the estimate. If later files have a larger share, the checks on real counts still apply; if they have a smaller one, the estimate stays too high.

**Cost.** With `--columns`, each host opens that file once more.

**Test.** `UnselectedColumnTest` failed before. `ParquetCompatibilityTest.measuresTheFractionOfTheSelectedColumns` covers the footer.
