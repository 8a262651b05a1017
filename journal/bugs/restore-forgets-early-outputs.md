# A restore lost the earliest of more than 1,000 later outputs

- **Found by:** a developer (model), by [reading](outputs-that-no-record-shows.md).
- **Symptom:** the catalog lacked such a path, or kept its replaced generation.
- **Cause:** a worker's report was part of its registration, which is one log entry, so it remembered only 3,000 paths.
- **Fix:** it remembers 300,000, which is three for each record of a full catalog. It reads and reports 500 at a time, and registers with the last page. The leader commits only what the records lack, so a second worker's equal pages cost no entry. A worker starts again in a new term, whose metadata may be restored once more.
- **Rejected, not built:** an appended file, since the disk interface writes aligned pages, and the file of applied records is rewritten at each export too.
- **Cost:** a worker holds every path in memory, and rewrites them at each export on its disk pool: by calculation 6 MB for 100,000 paths of 60 bytes. That size was not run.
- **Real processes:** three machines exported to 1,200 paths after a backup. After its restore they were up within 8 s on a loaded host, and the catalog had every path.
- **Tests:** `LargeCatalogRestoreScenarioTest` and `OutputLocationsTest` failed before.
