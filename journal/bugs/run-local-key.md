# `local = true` in a run file crashed k-means

**Found by** an independent tester (model), clients.

**Symptom.** `NoClassDefFoundError: jdk/incubator/vector/Vector`.

**Cause.** The launcher selects the JVM options by the literal argument `--local`, so the workers ran in a client's JVM. `--local=true` had the same effect.

**Fix.** A client's JVM that finds it must host workers replaces itself (`execv`) with the launcher and `--local`.

**Attempts.** Rejected without a trial: reading the TOML in the launcher, which would be a second parser; and a child process, which would outlive a `SIGKILL` of its parent.

**Cost.** One more JVM start, for such a file only.

**Test.** `RunFileTest.localKeyRunsKMeans` failed before.
