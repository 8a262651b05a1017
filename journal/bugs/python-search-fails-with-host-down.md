# Python's search for the last night failed while a machine was down

- **Found by:** an independent tester (model). A regression of be9bd497.
- **Symptom:** `find_latest_output` blocked for 120 s and raised `REFUSED`, although the nights were in a shared directory. It also raised with no worker up.
- **Cause:** The search names the absent hosts in its inventory listing, but the presence branch of `InputCompleteness.checkComplete` ignored them.
- **Fix:** That branch skips the named hosts, like every other listing. With no running worker, the search sends no listing if this machine has entries in the parent. `run` uses a presence listing, which waits for no host.
- **Cost:** One more request for the cluster's state in each search.
- **Test:** `OutputLookupScenarioTest.anInventoryListingSkipsTheAbsentHostsThatItNames`, `test_failed_listing_fails_the_search_unless_no_worker_is_running`.
