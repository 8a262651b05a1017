# A graph job with an invalid parameter was accepted

- **Found by:** an independent tester (model).
- **Symptom:** `pagerank --damping 85 --detach` exited with 0. The job failed after its import and kept its key. So did `wcc` without `undirected`, and `sssp` without `weighted`.
- **Cause:** Only the iteration created the job, and a graph job is accepted at the end of its import.
- **Fix:** Each member of an import first creates a built-in algorithm's job on a placeholder graph with the import's options.
- **Cost:** One lookup of the algorithm on the event loop for each import. Not timed.
- **Test:** `SubmissionScenarioTest`: one test was expected to fail, and two new ones failed before.

**Open.** A job on a stored dataset is accepted at its submission, a jar's code runs only in the iteration, and some errors need the data: an uncertifiable tolerance, an unknown source, a negative teleport value.
`aGraphJobOnAStoredDatasetWithAnInvalidParameterIsNotAccepted` is expected to fail.

**Rejected, not built.** Deferring the acceptance until the job is created, as for k-means, would make `--detach` wait behind the queue for a stored dataset, and for ever for a jar whose loading blocks.
A check on the coordinator would need the algorithms there, and would change the error that clients get from a failed job to a refused request.
