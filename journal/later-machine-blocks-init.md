# A host that joined after an export blocks `--init` while it is down (open)

- **Found by:** an independent tester (model), output generations.
- **Symptom:** the hosts of the current generation are removed, so `--init` reads the replaced one. A new host joins and stops, and `--init` fails with "no worker that is up has its centroids".
- **Cause:** `OutputTable.addMissedPublications` counts every absent host that the publication does not record as absent as a possible holder.
- **Fix:** not attempted, for lack of time. Recording the names of the publication's hosts is not enough: a holder that was renamed, or a host that received its disk, would no longer count, and a refusal would become a wrong answer.
- **Test:** `OutputAsInputScenarioTest.aLookupIgnoresAnAbsentHostThatJoinedAfterTheExport` is expected to fail.
