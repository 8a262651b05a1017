# A full queue refused the exports and repeats of complete jobs

- **Found by:** an independent tester (model).
- **Symptom:** With 1,000 unfinished jobs, the repeated `run` of a complete night exited with 3, and Python could export nothing.
- **Cause:** The limit also applied to listings and exports, which do not wait in the queue.
- **Fix:** From metadata version 2, they have room for 1,000 more.
- **Cost:** The metadata can hold twice as many active records.
- **Test:** `SubmissionScenarioTest.aFullQueueRefusesJobsButNoListing` failed before.
