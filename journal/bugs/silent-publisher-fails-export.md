# An export failed although the machine that had published it was silent

**Found by** an independent tester (model), publication and input.

**Symptom.** A machine published and was paused, and another one failed. The export was `FAILED`, the others reverted, and the silent machine alone had the highest generation (34,321 of 50,000 rows).
With a killed worker, the export [completed without the failing machine](export-ended-during-publication.md).

**Cause.** The leader restarts an attempt without a worker after 0.8 s of silence, but counted its host as down only after 3 s. A failure between the two was final.

**Fix.** A host counts as able to revert only if it has a responsive member of the attempt, so both decisions rest on one list. Equal timeouts were not tried: the next reason to omit a worker would reopen the gap.

**Cost.** None beyond that of completing without a failing machine.

**Test.** `OverlappingExportScenarioTest.anExportGoesOnWithoutAFailingMachineWhileAMachineThatHasPublishedIsSilent` failed before.
