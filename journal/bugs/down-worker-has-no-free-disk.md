# A worker that was down showed a full disk

**Found by** an independent tester (model), as a lead.

**Symptom.** The dashboard showed 0 B free. `worker_free_disk_bytes` was 0, which would raise the documented alert for a nearly full disk.

**Cause.** Free space comes from the last heartbeat, and a missing heartbeat reads as 0.

**Fix.** For a worker that is `DOWN`, the dashboard shows "unknown" and the metrics omit the series. Every other state implies a heartbeat in the leader's term.

**Cost.** None. `freeDiskBytes` in `GET /v1/cluster` stays a number, since released clients read it as one; the state beside it says whether it is current.

**Tests.** `ApiServerTest.aWorkerThatIsDownHasNoFreeDiskMetric` and `DashboardTest.highlightsStragglersAmongAThousandWorkers` failed before.
