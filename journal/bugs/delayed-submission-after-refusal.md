# A submission that ended with exit code 3 was accepted later

- **Found by:** an independent tester (model), core.
- **Symptom:** a proxy delayed `POST /v1/jobs` beyond the client's timeout. The retry's job was refused in its import, because the disks were full, and the command exited with 3. Space was freed, the first request arrived, and its job was accepted. The Python client raised `REFUSED` in the same case.
- **Cause:** the clients remembered an attempt with an unknown outcome only until a retry returned a job. That job could still be refused, which frees its key.
- **Fix:** they remember it for the whole submission. A refusal is then `OUTCOME_UNKNOWN`, with the reason and the key. In Java this also covers a failure of the upload that follows `PATH_NOT_VISIBLE`.
- **Rejected, not built:** a refused job that keeps its key would break retries after a refusal. An expiry time in the request needs synchronized clocks, and the client would have to wait it out.
- **Cost:** a refusal that follows a timeout or a change of leader during the request gives exit code 4, even if the earlier attempt never arrives. `StaggerClient.submitJob` then throws, instead of returning the failed job.
- **Limits:** the delayed request can still be accepted; the client only stops denying that. A job that fails unaccepted with another code, such as `INVALID_INPUT`, keeps that code.
- **Tests:** `DelayedSubmissionTest` and `python/tests/test_delayed_submission.py`.
