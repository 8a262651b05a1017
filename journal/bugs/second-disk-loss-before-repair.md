# A second disk loss before repair loses a dataset

**Found by:** a developer (model), who documented it as a limit after ten kills among 1,000 workers had hit both copies of a block.

**Outside the promises.** P1 covers a complete result after any single crash. P4 covers crashes, pauses and cuts, which keep their disks: a job whose holders
are all down waits for them (`JobAborter.checkReadable`). Data is lost only if two disks in different failure domains are destroyed within one repair.
The job then fails and names the block (`CoordinatorScenarioTest.aJobFailsAndNamesTheBlockWhoseCopiesAreAllGone`); it gives no wrong answer.

**No number of copies removes it.** With n copies, n losses have the same effect. A third copy would cost half as much disk and import traffic again.
Importing again cannot help in general, since acceptance tells the user that the input may be deleted. Neither was built.

**What did change.** The window had no end when the first disk [died under a running worker](dead-disk-counts-as-replica.md), and one loss sufficed if both copies were
[on one machine](one-machine-two-failure-domains.md) or on [retired workers](removed-worker-rejoins.md). Those are fixed.
