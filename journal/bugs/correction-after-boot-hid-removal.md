# A clock correction after a boot hid a removed machine's shards

**Found by** an independent tester (model), lost shards and clocks. It is a regression of d0055a00.

**Symptom.** The shard machines' clocks were an hour fast. They lost power, and one was removed before the others had booted. Their workers started, and their clocks were then corrected. PageRank completed on 1,000 of 1,500 edges.

**Cause.** The loss's times on those hosts were computed after the boot, so they counted as estimates and dated no file. The step came after the loss in the log, so it marked no file either.

**A second case**, found by the developer (model) in a review of that commit. It also removed the leader's copy of each step. If the workers saw a step and then got new data directories, before or after the removal, no evidence was left.

**Fix.** Both parts are undone. Every stored time of a loss dates its host's files, and a loss stores the highest time from which each host has reported a step. The workers' [durable steps](restart-forgets-clock-step.md) stay, since they only add refusals.

Keeping the reading from before the boot [helps elsewhere](corrected-boot-hid-removal.md), but proves nothing for a machine that joins after the loss with older shards.

**Cost.** Not measured. The false refusal of [a machine that joins with a fast clock](joining-clock-redates-removal.md) is back.

**Tests.** In `LostShardScenarioTest`, `aCorrectionOfFastClocksAfterARemovalDoesNotHideIt` and `newDataDirectoriesAfterAnObservedStepHideNoRemoval` failed before.
