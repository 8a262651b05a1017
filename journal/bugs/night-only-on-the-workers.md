# A night that only the workers had was skipped

- **Found by:** a developer (model), by [reading](outputs-that-no-record-shows.md).
- **Symptom:** a night was a link on the workers that no export had used. `{previous-date}` and Python's `find_latest_output` took an older night, with success.
- **Cause:** both trusted the client's view of a parent that it has.
- **Fix:** both ask the workers that are up for the nights that they would skip, and fail with the path if one has files there and no record explains them. The earlier objection, that every skipped date would need every machine, holds only for proving absence.
- **Cost:** `run` needs one listing if it skips a date and the warm start affects the result. Python needs one for each search, and so a running worker. Another machine's download of a later night now stops the search too, which was [deliberately ignored](python-without-shared-mount.md) before: it is the night that the same command on that machine would take.
- **Remains:** while every machine with the link is down, the others and the leader see the same as in a run without that night, which must not wait.
- **Tests:** `NightSearchTest.aNightThatIsALinkOnlyOnTheWorkersIsNotSkipped` and `test_night_that_is_a_link_only_on_the_workers_is_not_skipped` failed before.
