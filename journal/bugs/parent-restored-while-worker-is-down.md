# An output whose parent was restored looked stale

**Found by** a fixer (model), while fixing the deletion of restored outputs.

**Symptom.** A worker is down. An output's parent is renamed, a newer export writes to the path, and the parent is renamed back. The returning worker deletes the output.

**Cause.** Renaming a parent changes neither the output's real path nor its change time.

**Fix.** An export records the generations that it finds at the path, and the leader keeps the last 100 of each path. Only those are stale. An export to an emptied path has replaced nothing.

The same loss followed `cp -a data backup`, a missed overwrite and `mv backup data`: that generation was replaced, and the copy is older than the export.
Each output now has a file `_INODE` with its directory's inode number, and a directory with another number stays.

**Other options.** Applying [the missed export's policy](returning-worker-deletes-added-files.md) covered only exports without `--overwrite`.
Every new sibling sets the parent's change time, so comparing that would keep stale outputs for good. `cp -r` drops an extended attribute, and a second line in `_GENERATION` breaks its readers.

**Cost.** One more file in each output. A returning machine keeps its lower generation if the user had deleted that one on all other machines before the export: the export sees an empty path, as after a rename.
Outputs of earlier releases have no `_INODE`, so a copy of one counts as the original. So does a file system snapshot.

**Test.** `OverlappingExportScenarioTest.aReturningWorkerKeepsAnOutputWhoseParentWasMovedAwayDuringAnOverwrite` failed before. It replaces an expected failure in `StaleOutputsTest`, which had no export that could observe the path.
`StaleOutputsTest.keepsACopyThatWasRestoredWithItsParent` covers the copy. Both cases also failed before, and pass now, on three machines of three workers.
