# `--init` with a glob read a replaced generation

- **Found by:** an independent tester (model), output generations.
- **Symptom:** on a machine with a replaced generation, `--init 'o*/centroids.npy'` started from its centroids, with exit code 0. So did a directory with a link to them.
- **Cause:** the client asked the workers only if the location itself was in an output. The start of a glob is not.
- **Fix:** `InitialCentroids.listCurrentFiles` lists the files first, and looks up each one that is in an output.
- **Cost:** one lookup job for each such file. Not timed.
- **Test:** `WarmStartsTest.doesNotReadAReplacedGenerationThroughAGlobOrLink`.
