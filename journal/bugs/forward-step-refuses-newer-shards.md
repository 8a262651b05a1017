# A forward clock step refuses shards that are newer than a loss

**Found by** an independent tester (model), lost shards and clocks.

**Symptom.** After a replacement, the other machines wrote complete shards, and their clocks then stepped forward. Jobs on those shards failed with `DATA_LOST`. A `_MANIFEST` or `--accept-lost-shards` overrides that.

**Cause.** By reading: the step adds to the age of each file, but not to the leader's age of the loss. `InputCompleteness.mayPrecedeLoss` refuses if any one comparison puts a file before the loss.

**Open.** No fix was tried. It would have to discard one comparison in favour of another, and the last such change gave [a wrong answer](correction-after-boot-hid-removal.md).

**Test.** `LostShardScenarioTest.aForwardStepRefusesNoInputThatIsNewerThanARemoval` is expected to fail.
