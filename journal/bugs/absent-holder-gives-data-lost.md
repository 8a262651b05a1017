# A restarting machine gave a false `DATA_LOST`

**Found by** an independent tester (model), core.

**Symptom.** After a disk replacement on one machine, a newer input was written to another. A job that was submitted while that machine restarted failed with `DATA_LOST` instead of waiting.

**Cause.** A listing without files has no age, so every recorded loss counts against it. `InputCompleteness` judged the loss before it looked at absent hosts. An absent host may also have the only manifest.

**Fix.** A loss is judged only when no host is awaited, as it already was for the gaps of a manifest.

**Cost.** While another machine is down, a real loss is reported only after that machine has returned, or has been removed or accepted as lost.

**Test.** `LostShardScenarioTest.waitsForTheOnlyHolderOfInputThatIsNewerThanADiskLoss`.
