# A late upload outlived a `--local` command

**Found by** an independent tester (model), outputs, on the fixes of publication.

**Symptom.** A part's slow first upload arrived after the command had exited, and stayed under `_stagger-staging-*` in the complete S3 output. Stagger's readers ignore it; a recursive copy does not.

**Cause.** Only the writer deleted [a late upload](s3-late-upload.md), after its `PutObject` returned. Nobody else could stop that request.

**Fix.** Every staged file is a multipart upload. The writer creates it, checks the staging area's marker, and only then sends data. The deletion removes the marker, aborts the listed uploads, and then lists and deletes the objects.
An upload that passed the check existed before the marker's deletion. So it is aborted, or it completed before the objects were listed.

**Other options**, by reasoning:

- Waiting at exit does not cover a killed worker.
- `PutObject` with `If-Match` on a placeholder needs a write of that placeholder, and a late one could replace a real part with no error. A unique key for each upload avoids that, but copies all data once more.

**Wrong guess.** "S3 cannot revoke a request in transit." It can if the request belongs to a multipart upload.

**Limits.** A late `CreateMultipartUpload` of a process that has exited leaves an open upload, which has no data and is in no listing of objects.
If the publisher may not list or abort uploads, only the writer's own deletion remains. Tested on SeaweedFS, not on Amazon S3.

**Cost.** Three more requests for each file up to 32 MiB, one for a larger file, and one listing for each staging area. Not timed.

**Test.** `S3PublicationTest.anExitAtAnyRequestOfALateUploadLeavesNoStagedObject` now publishes during each request of the upload, and failed before.
With real processes, a proxy held each of the three writes until a `--local` command had exited.
