# A download of large centroids exhausted a coordinator's heap

- **Found by:** an independent tester (model), in one run.
- **Symptom:** With 512 MiB of centroids and heaps of 1 GiB, both followers answered `GET /v1/outputs/centroids` with 500 after an `OutOfMemoryError`. k = 262,144 x 768 has 768 MiB.
- **Cause:** The leader built the file as one array beside all of its blocks, and a follower buffered the leader's response.
- **Fix:** `StreamedArray` holds one block at a time, and a follower passes the response on as it arrives.
- **Cost:** The leader reads the array's blocks twice. A failure in the second pass ends the response early, instead of giving an error document. Not measured.
- **Test:** `ApiServerTest.noCoordinatorHoldsAllCentroids`.
