# After a broken link had healed, new jobs restarted in a loop

- **Found by:** independent tester (model), runtime. It is a regression from [avoiding broken links](broken-worker-link-blocks-jobs.md).
- **Symptom:** an import of a file that only the client could read restarted 370 times in 45 s, on a healthy cluster, and never fell back to the upload.
- **Cause:** `DeferredFailures` accepts a refusal or an invisible path only from an attempt of all workers. `BrokenLinkPolicy` left one worker out of every attempt for 10 minutes.
- **Fix:** a job with such a deferred failure keeps both ends of broken links until it is accepted.
- **Rejected:** making the failure final. The excluded worker may be the one with the files or the memory.
- **Cost:** one more attempt. If the link is still broken, that attempt can wait for it, like any job that needs both ends.
- **Test:** `PartialCutScenarioTest.invisibleInputIsReportedAfterALinkHasHealed`.
