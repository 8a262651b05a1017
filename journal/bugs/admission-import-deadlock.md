# Two imports deadlocked in admission

**Found by** an independent tester (model), durability.

**Symptom.** Two PageRank jobs, whose listing estimates fitted together and whose final ones did not, waited for each other on an idle cluster.

**Cause.** The earlier job recorded its larger estimate only if it did not have to wait. The later one yields only to recorded estimates.

**Fix.** A job records its estimate before it waits. That also keeps later small jobs from starving a large one.

**Test.** `AdmissionDeadlockScenarioTest.twoImportsThatOutgrowTheirListingsComplete` failed before. The window is narrow: of six memory sizes, only the one at which a job takes 74% showed it.
