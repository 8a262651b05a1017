# An interrupted export failed the next nights

**Found by** an independent tester (model), clients and connectors.

**Symptom.** After a client was killed in its S3 export, each later `run` exited with 2 while it chose its warm start.

**Cause.** The search listed the date's prefix, and the input checks threw at its staging files.

**Fix.** A date that the checks reject is skipped, with the reason on standard error.

**Test.** `WarmStartsTest` failed before.
