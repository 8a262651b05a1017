# Links that differ between machines gave one output two records

- **Found by:** an independent tester (model), with `data -> volume-N` on each machine.
- **Symptom:** after an `--overwrite` without the first machine, the replaced generation stayed `CURRENT` at `volume-1/clusters`. That machine kept its directory, and `assign` used the old centroids with exit code 0.
- **Cause:** a record was identified by the real path on the export's root, and the root had changed.
- **Fix:** if the members resolve the location differently, the record keeps each host's real path. An export continues that record if every member that it knows still has the same path. Each of those paths finds the record, and a returning worker deletes the replaced generation at its own.
- **Rejected:** continuing the record whose generation the members find. A `mv` or `cp -a` of one night to a link's next target shows the same generation, and would take over that night's record. One matching host is not enough either: it may have been down when the links moved.
- **Cost:** a path for each host in such records, and up to 8 of them in an export's assignment.
- **Remains, by reading:** a second record still arises if no member was in an earlier export, if the earlier export was a previous release's, or if all its hosts had one path and a new root has another.
- **Test:** `MachineLinkScenarioTest` failed before.
