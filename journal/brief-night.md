# The brief's night on the present runtimes

## Questions

`full` last ran at 8923a05b, in 78 s. Both runtimes, the import and the handling of faults have been replaced since, and no run had more than 250 machines.

1. Do both jobs still complete and verify on 800 separate one-core machines, and where does their time go?
2. Is the night slower than 8923a05b's on the same machines?
3. What does a night cost with a power loss, a destroyed machine, a slow link and a cut?

One machine cannot answer them: 1,000 workers there share 32 cores and have no links. A rehearsal on 25 machines checks the scripts first.
