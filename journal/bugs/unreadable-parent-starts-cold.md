# `{previous-date}` skips nights that only the workers can read (open)

**Found by** an independent tester (model), fixes of the lookups.

**Symptom.** The client could not read the shared parent of the nights, and wrote elsewhere. k-means ignored a complete night, printed that it starts cold, and exited with 0.

**Cause.** Below such a parent, [only the workers' search decides](read-error-skips-night.md), and it finds only outputs on the workers.

**Not fixed, for lack of time.** Always failing would refuse the first night of outputs on the workers below a private parent. The workers' search must also report other outputs, so that its empty answer proves absence.

**Test.** `WarmStartsTest.aNightBelowAnUnreadableParentIsNotSkipped` is expected to fail.
