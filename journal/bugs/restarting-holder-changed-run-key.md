# A `run` that started while its input's holder restarted could not be repeated

**Found by** an independent tester (model), lost shards and clocks. With `upload = "never"` it is a regression of [d0055a00](single-file-on-absent-host.md).

**Symptom.** `run` started on the only machine with its input file, while that machine's worker was down. The job waited and completed. The same command then failed with "the output already exists".

**Cause.** The listing was `uploadable` in every upload mode, so it did not wait. The first key described the client's file, and the second the workers' listing.

**Fix.** `StaggerClient.listInput` takes the job's upload mode, so the listing waits whenever the job would.

**Uploads.** With `upload = "auto"`, the first run uploaded, and the repeat failed in the same way, as at 4ccec135. Two designs were rejected and not built.
Trying the key of the client's file could skip a job although the workers have another file at that path. A listing that always waits delays each upload after a machine goes down, and fails the same way after 2 minutes.
The client now [computes the `InputVersion`](../repeat-identity.md) of the files that it uploads.

**Tests.** `StaggerClientTest.listingIsUploadableOnlyIfTheJobWouldUpload` failed before. `RepeatedCommandTest.runSkipsAJobWhoseUploadedInputTheWorkersNowSee` did too.
