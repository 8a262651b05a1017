# A run file's `centroids` started at the working directory

- **Found by:** an independent tester (model).
- **Symptom:** `stagger run` from another directory labelled the points with other centroids, or found none.
- **Cause:** `RunFile` had its own list of the keys that are paths, which lacked the newest option. It also took all of `attachment = ["name=file"]` for a path.
- **Fix:** An option is a path if its own parameter label is `PATH`, `FILE` or `DIR`, and a map's path is the part after `=`. The list is gone.
- **Cost:** The identity of an `assign` job with a relative `centroids` changes once.
- **Test:** `JobArgumentsTest.everyPathOfARunFileStartsAtItsDirectory`.

The Java type cannot decide, because a location that may be an `s3://` URI is a `String`.
