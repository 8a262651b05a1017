# A job read two generations of an output on the workers

**Found by** an independent tester (model), outputs, in two ways.

**Symptom.** A job with `--input out/components` completed on 16,667 rows of a result of 10,000. A machine had missed an overwrite. Either its old output
stayed for good, because the user had moved the output aside on the other machines, or a waiting job listed it before the returning worker had deleted it.

**Cause.** Readers must select the highest `_GENERATION`, but the listing of an input never read that file.

**Fix.** Each host reads the generation of the enclosing output before and after its listing, and lists again if it has changed. The merge discards lower generations.
The highest one may be incomplete, during a publication or before a revert. So an export writes its hosts to `_GENERATION_HOSTS`, and a job that discards files
fails unless all of those hosts have the highest generation. The coordinator's table of outputs could not prove that for an output that was moved.

**Cost.** One more file in each output, and up to six `stat` calls for each local input and host. An output of an earlier release has no such file, so a job refuses a mix with it as the highest generation.

**Not covered.** An input above the output, such as `runs/*/ranks`, has no single generation. See [job-reads-several-outputs.md](job-reads-several-outputs.md).

**Test.** `OutputAsInputScenarioTest.aJobSkipsAMachineWithALowerGeneration` and `aJobRefusesAHighestGenerationThatIsNotWhole` failed before.
