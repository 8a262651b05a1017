# A restart made workers forget their latest outputs

- **Found by:** an independent tester (model).
- **Symptom:** With 1,600 records, a cluster was restarted, stopped 4 s later and restored. A replaced generation became current, and its centroids were read.
- **Cause:** A new worker process gets the whole catalog, oldest first. Each page counted as the latest locations, and evicted those that were. An export to a known location did not store the new order either.
- **Fix:** Only a record that the worker has not applied adds its location, and a changed order is stored.
- **Cost:** One small file write for each export.
- **Test:** `MovedLinkScenarioTest.aWorkerStoresItsLocationsInTheOrderOfTheirExports` failed before. It shows the order, and not the eviction, which needs thousands of exports.
