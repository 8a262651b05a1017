# A Fortran-order array on S3 was downloaded hundreds of times

- **Found by:** an independent tester (model).
- **Symptom:** An import had read 598 MiB of a 29 MiB object at a progress of 0%.
- **Cause:** Each batch of rows read a few bytes of every column, and each such read replaced the only window of 256 KiB.
- **Fix:** The decoder reads a band of up to 8 MiB of rows, with one exact range for each column.
- **Cost:** 8 MiB for each reader of such a file. The requests of a band are sequential, so a wide array in Fortran order remains slower on S3 than one in C order.
- **Test:** `FortranOrderTest` failed before.
