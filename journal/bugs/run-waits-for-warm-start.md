# `stagger run` waited for the machine of a warm start

**Found by** an independent tester (model), clients.

**Symptom.** With shared input, a warm start on the workers and one machine down, `run` exited with 3 after 2 minutes. `stagger pagerank` completed.

**Cause.** `RunStep` had the workers list every input for the job's key. A listing has its location as the main input, so [the rule for warm starts](warm-start-on-absent-machine.md) did not apply.

**Fix.** The workers list only `JobRequest.listRequiredInputs`, which omits the warm start of a PageRank to a tolerance. Listing the machines that are up was rejected: the key would change when one returns.

**Cost.** Such a job has another key than in 83cadd4, unless its warm start has `{previous-date}` or is its own output. [A later fix](run-key-across-upgrade.md) recognizes that key again.

**Test.** `RepeatedCommandTest.runListsAWarmStartOnlyIfItDeterminesTheResult` failed before.

Its first version counted listings by the difference of job ids, and failed once in CI with 9 for 8. Stage attempts and leases take their ids
from the same counter, so one more attempt changes that difference. The test now reads the listing jobs and compares their locations. It still fails without the fix.
