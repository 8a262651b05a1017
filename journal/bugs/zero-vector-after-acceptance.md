# A zero vector failed an accepted cosine job

**Found by** an independent tester (model), as a lead.

**Symptom.** `kmeans --metric cosine --detach` reported acceptance, which lets the user delete the input, and then failed.

**Cause.** Only iteration computed norms, and it can reach a row after the import has committed.

**Fix.** Each imported partition reports its first zero row, and the layout of a cosine job is rejected with it.

**What remains.** A job on a stored dataset still finds the row in iteration. The dataset stays, so nothing is lost.

**Cost.** The import reads each row up to its first non-zero value. Not timed.

**Test.** `JobArgumentsTest.aZeroVectorUnderCosineIsFoundBeforeAcceptance` failed before.
