# After a rollback on S3, the old `job.json` stood beside a new array

**Found by** an independent tester (model), outputs, on the fixes of publication.

**Symptom.** One copy was rejected while a larger one ran. That one finished after the rollback, and replaced the restored `centroids.npy`.

**Cause.** `StoreRequest.sendConcurrently` ended at the first failure, and interrupted the other requests without their responses. The rollback was new, and so was this wrong answer.

**Fix.** After a failure no request starts, and all that have started are awaited.

**Cost.** A failure is reported only after the slowest running request.

**Test.** `StoreRequestTest` failed before.
