# One dangling link on a worker hid every night that only the workers had

- **Found by:** an independent tester (model).
- **Symptom:** `run` and `find_latest_output` silently chose an older night as the warm start.
- **Cause:** A presence listing ran the checks of an input, so one unreadable entry failed it with `INVALID_INPUT`. Both clients took that code for a parent outside the allowed roots, and so for no files.
- **Fix:** Presence listings collect only names (`LocalFileStore.listFileNames`). A dangling link has no file, and any other entry that cannot be listed counts as one, so it stops a search only if it is a later night. The clients ignore only the error of a forbidden parent.
- **Cost:** None measured. These listings no longer open files. The clients recognize that error by its text.
- **Test:** `OutputLookupScenarioTest.noLinkOrDifferingCopyFailsAListingOfNights`, `NightSearchTest.aFailedListingOfTheWorkersFailsTheSearch`, `test_entry_that_a_worker_cannot_list_fails_the_search_only_if_it_is_later`.

Propagating the error alone was rejected: an old link to an archive, or two differing copies of an old night, would have stopped every later run. A worker with a dangling link is treated like one that is down. If one worker may not read the parent, the search still ignores all workers.
