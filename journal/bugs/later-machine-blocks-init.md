# A host that joined after an export blocks `--init` while it is down

- **Found by:** an independent tester (model), output generations.
- **Symptom:** the hosts of the current generation are removed, so `--init` reads the replaced one. A new host joins and stops, and `--init` fails with "no worker that is up has its centroids".
- **Cause:** `OutputTable.addMissedPublications` counts every absent host that the publication does not record as absent as a possible holder.
- **Fix:** each worker's record has the state version since which its node id, host or disk has been known. A host whose workers are all newer than a publication is no holder. A renamed or emptied holder inherits its version.
  A second version, since which the worker has had both its host and its disk, tells which hosts certainly took part. So a host that was renamed or added counts as having missed the publication.
- **Rejected, not built:** recording the hosts of each publication. That is 800 names for each of 1,000 paths, and a renamed holder would no longer count.
- **Cost:** two numbers for each worker. A replayed log sets them too, which changes no entry's outcome; in an earlier snapshot they are 0, which gives the former behaviour.
- **Test:** `OutputAsInputScenarioTest.aLookupIgnoresAnAbsentHostThatJoinedAfterTheExport` failed before.
