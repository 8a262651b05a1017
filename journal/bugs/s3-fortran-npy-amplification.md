# A Fortran-order array on S3 was downloaded hundreds of times

- **Found by:** an independent tester (model).
- **Symptom:** An import had read 598 MiB of a 29 MiB object at a progress of 0%.
- **Cause:** Each batch of rows read a few bytes of every column, and each such read replaced the only window of 256 KiB.
- **Fix:** The decoder reads a band of up to 8 MiB of rows, with one exact range for each column.
- **Cost:** 8 MiB for each reader of such a file. A band needs one request for each column. They were sequential at first, and now 32 run at once (`.requestsTheColumnsOfABandConcurrently` failed before).
- **Test:** `FortranOrderTest` failed before.
