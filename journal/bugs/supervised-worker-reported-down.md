# `cluster status` showed a running worker as `DOWN` on its own machine

**Found by** an independent tester (model), operator.

**Symptom.** A worker that another supervisor ran with `stagger worker` was `DOWN` there, and `UP` on other machines.

**Cause.** A missing pid file overrode the leader's state.

**Fix.** The pid file decides only for a worker that no leader lists.

**Cost.** A killed worker stays `UP` on its own machine, as on the others, until the leader notices.

**Test.** `ClusterReportTest.aWorkerWithoutAPidFileIsDownOnlyIfTheLeaderDoesNotHearIt` failed before.
