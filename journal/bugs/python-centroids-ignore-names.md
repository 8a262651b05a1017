# Python matched the centroids of an output by position

- **Found by:** an independent tester (model).
- **Symptom:** Points with the same columns in another order got wrong labels, and the job succeeded.
- **Cause:** `centroids.npy` has no names, and nothing compared the schemas of the two jobs.
- **Fix:** The submission has a fingerprint of the earlier job's columns. A wait or an export compares it with the job's own schema, cancels the job and raises `INVALID_INPUT`.
- **Cost:** The refusal comes only after the import.
- **Test:** `test_centroids_are_refused_for_the_same_columns_in_another_order`.

The client cannot permute the centroids as the command does, because it does not read inputs. Jobs whose status names no columns are not checked, and other clients can still export a job that completed before its cancellation.
