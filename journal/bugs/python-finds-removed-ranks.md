# `find_latest_output` returned ranks that no machine had

- **Found by:** an independent tester (model), as a lead.
- **Symptom:** After the directories of a recorded PageRank output were removed, the next night started from it and failed.
- **Cause:** Only the record of an earlier release was compared with the workers' files.
- **Fix:** A PageRank record is skipped if every machine is up and none has its `job.json`. While one is down it is returned, since that machine may have it.
- **Cost:** One listing for each PageRank record without a current copy on the client.
- **Test:** `test_latest_output_skips_recorded_ranks_that_no_machine_has`.
