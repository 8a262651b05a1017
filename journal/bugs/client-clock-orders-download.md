# `--init` ignores the download of a client with a slow clock

**Found by** an independent tester (model) of [the order of downloads and exports](init-reads-replaced-download.md).

**Symptom.** A client whose clock was 60 s behind the leader's overwrote an output on the workers with a download. Its `--init` then started from the replaced centroids, with exit code 0.

**Cause.** `ResultExporter` wrote the client's time into the `exportSubmitTime` of a download, and the leader's into that of every other export. Both clients, the lookup and `WorkerOutput.checkNoLaterExport` compare these times.

**Fix.** The reply that pins a result has the leader's `openTime`, which a download records. No reader changes. If the leader is of an earlier release, the download records the submit time of the export job that failed before it.

**Option not taken.** That export job's time alone needs no new field, but there is no such job for the round of a running job, or after a refusal.

**Cost.** One field in the reply to `POST /v1/jobs/ID/results`, which earlier clients ignore. No further request. Not timed.

**Outputs of `--local`** have no other leader than the client. An output that replaces one on the workers now gets a later time than that one, whatever the clock says.
`DownloadTimeTest.followsTheOutputOnTheWorkersThatItReplaces` covers it. Doing so for every replaced output was rejected, since a time in the far future would then pass from download to download.
A local output that replaces none of an export's directories shares no event with it, so only the clocks can order the two.

**Limits.** From reading, the client's clock still dates such a local output, and a download without an export job from a leader of an earlier release. The order also relies on the clocks of successive leaders.

**Test.** The three cases of `DownloadTimeTest` failed before: a slow clock, a fast clock, and a leader without `openTime`.
`StaggerClientTest.downloadRecordsTheOpenTimeOfItsResult` checks that the leader sends the field.
