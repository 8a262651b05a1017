# A read error made `{previous-date}` skip a complete night

**Found by** an independent tester (model), clients.

**Symptom.** S3 answered 503 for 60 s while `run` resolved the warm start. k-means started from an older night and exited with 0; 388 of 5,000 labels differed.

**Cause.** `WarmStarts` took every exception for "no result", in the search and when it recomputed a night. It also skipped a local night that it could not access, and `JobFile.findJob` took a failed read for a foreign file. `InputProtection` had the same mistake: a failed S3 listing permitted an output to replace the files of a glob.

**Fix.** `InputFile.isReadError` tells an I/O error from a failed input check. The search stops at an unreadable date, and fails unless the workers have that night or a later one. PageRank to a tolerance still skips it, since its result does not depend on the start.

**Rejected.** Failing on every forbidden date would refuse a first night below a parent that only the workers can read. There, the workers' answer alone decides.

**Cost.** Such a night exits with 2 and must be repeated. The search has a few more `stat` calls for each date. Not timed.

**Tests.** `WarmStartsTest.anUnreadableNightIsSkippedOnlyIfItCannotAffectTheResult` and `S3ListingTest.aFailedListingDoesNotPermitAnOutputToReplaceTheInput` failed before. The tester's script with a real outage passes.
