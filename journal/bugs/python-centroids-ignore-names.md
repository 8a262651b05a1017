# Python matched the centroids of an output by position

- **Found by:** an independent tester (model).
- **Symptom:** Points with the same columns in another order got wrong labels, and the job succeeded.
- **Cause:** `centroids.npy` has no names, and nothing compared the schemas of the two jobs.
- **Fix:** The submission has the earlier job's schema, which [the workers compare](centroids-ignore-column-names.md#the-check-in-the-cluster) with that of the points.
- **Cost:** The refusal comes only after the import.
- **Test:** `test_centroids_are_refused_for_the_same_columns_in_another_order`.

The client cannot permute the centroids as the command does, because it does not read inputs. The first fix compared the schemas in the client and cancelled the job, which other clients could still export.
