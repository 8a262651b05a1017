# A worker that loaded a job's class slowly was excluded for ten minutes

- **Found by:** a developer (model), who looked for false alarms of [the detection of broken links](broken-worker-link-blocks-jobs.md). It is a regression from that change.
- **Symptom:** a jar's static initializer took 50 s on one of three workers, with `--sync barrier`. The leader logged that another worker "cannot reach" it, restarted the stage without it, and left it out of the next job too. Without the barrier, two such jobs ended with no alarm.
- **Cause:** `StageAttempt` queues every frame until the attachments are read and the algorithm is loaded, probes included. Its peers saw 30 s without a frame.
- **Fix:** until then, a probe gets an empty acknowledgement. The messages stay queued and unacknowledged, so the window still bounds them. With the fix, the same run has no restart, and all three workers run both jobs.
- **Rejected:** answering in every case. A worker whose read of an attachment has failed may be cut off from its holders, which nobody else would report, so it stays silent.
- **Cost:** one small frame for each probe of such a worker. A barrier job waits for the slow worker: 61 s instead of 40 s in that run.
- **Test:** `SlowAlgorithmLoadTest`, whose first case failed before the fix.
