# A late S3 copy left a marker in a complete output

**Found by** an independent tester (model), clients.

**Symptom.** A gateway answered 504 to the copy of `ranks/_stagger-incomplete-N`, the retry succeeded, and the server ran the first copy after the marker's deletion.
The export succeeded, but each later night that started from it failed with "the writer of the input has not finished".

**Cause.** The marker was a copy of the staging area's `intact`, which exists until after the publication.

**Fix.** Markers are copies of a staged object of their own, which a publication or a rollback deletes just before the markers. A late copy then has no source. Readers are unchanged, and still refuse every marker in a table.
As for parts, this assumes that the server does not complete a copy long after reading its source.

**Cost.** Two more requests in each export.

**Test.** Both cases of `S3PublicationTest.aLateCopyLeavesNoTableMarkerInAWholeOutput` failed before.

**Open.** The tester also saw a stray array in 7 of 197 PageRank outputs that replaced a k-means output, under random late requests.
A late copy of the tombstone gives that result: a 36-byte object that is no valid `.npy` file, under the name of a deleted array.
The same fix does not fit, since a repeated deletion needs the tombstone again. It was [fixed later](../s3-complete-responses-and-fenced-writes.md).
