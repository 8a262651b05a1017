# Python could not read the arrays of an output on the workers

- **Found by:** an independent tester (model).
- **Symptom:** `read_array` raised `NOT_FOUND` although all slices were there. `read_table("cluster-sizes")` reported missing rows.
- **Cause:** Only `NAME.npy` was read, and every table was compared with the number of points.
- **Fix:** Slices of k-means and `assign` are joined if they have each row once. Arrays of clusters are compared with k.
- **Cost:** None for other outputs.
- **Test:** `test_arrays_of_an_output_on_the_workers_need_every_slice`.
