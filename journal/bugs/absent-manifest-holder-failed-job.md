# A job failed as bad input while the machine with its manifest restarted

**Found by** an independent tester (model), core, in the fix that waits for absent hosts.

**Symptom.** One machine had no input directory, which a manifest allows. While the only holder of that manifest restarted, a job exited with 2 instead of waiting.

**Cause.** `InputCompleteness.checkHosts` judged the missing directory before it waited for absent hosts.

**Fix.** It waits first.

**Cost.** While another machine is down, a directory that is really missing is reported only after that wait.

**Limit.** A location that no running worker sees still gives `PATH_NOT_VISIBLE` at once. It looks like a file on the client, whose upload must not wait for an absent machine.

**Test.** `LostShardScenarioTest.waitsForTheHolderOfTheManifestIfAnotherHostLacksTheDirectory` failed before.
