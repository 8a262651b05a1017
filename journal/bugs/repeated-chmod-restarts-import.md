# A repeated `chmod` restarted an import without end

- **Found by:** an independent tester (model), before the release.
- **Symptom:** With a `chmod` every 50 ms, the import had not completed after 45 s.
- **Cause:** Every other change time restarted the attempt, since it may be a [hidden write](hidden-write-during-import.md).
- **Fix:** After the second such restart, the attempts ignore change times. The leader commits one only if its row checksums equal those of the attempt before it, and fails the job if they differ.
- **Cost:** Such an import runs twice in full, and twice more after an election.
- **Rejected:** Ignoring the change time after some restarts, which accepts a mix of two versions, and failing after them, which refuses an unchanged input.
- **Wrong guess:** The first version repeated the attempt if the listing had another version. Copies on several hosts have their content in that version, so a hidden writer again caused restarts without end.
- **Test:** `ChangeTimeScenarioTest` failed before.
