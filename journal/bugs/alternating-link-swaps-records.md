# The wrong record continued when a link differed between machines

- **Found by:** an independent tester (model) for the first row, and a developer (model) for the others.

| Trigger | Symptom | Cause |
|---|---|---|
| A link goes to blue, green and blue, and one machine misses the last move | Blue gave the first night's centroids, and green the third's. No release had this. | [A host that still held any earlier target](outdated-root-takes-record.md) counted as having left it, although this one had never moved. |
| Only the root has moved its directory, or replaced its disk, behind the link | The replaced generation stayed current under the old real path. | The root's path identified the export. |
| `output delete` names one machine's real path, or a directory was moved behind a link | Machines kept their directories, and were not named. | A worker looked only at the named path. |

- **Fix:** only the target of the location's last export counts. A host has left it if it resolves the location elsewhere, and still holds its own directory there, or now leads to another known target, or that record is deleted. Such a host's path identifies the export. Without one, an export that replaces a part at that target continues its record. After a deletion, a worker also looks at the record's paths, and reports what it finds there without deleting it.
- **Cost:** one read of `_GENERATION` for each export to a recorded path.
- **Tests:** `MovedLinkScenarioTest.anAlternatingLink…` (four of five cases), `.anOverwriteAfterTheRootHasMoved…`, `.anOverwriteAfterTheRootHasLost…`, `MachineLinkScenarioTest.aDeletionByOneRealPathNamesTheOtherHosts` and `OutputDeletionScenarioTest.aDeletionNamesAHostWhoseDirectoryWasMovedBehindALink` failed before.

## An overwrite that shares no machine has no fix

Machines A and B export through `data`, which leads to `volume-a` and `volume-b`, and stop. C and D then export through `data`, which leads to `volume-c` and `volume-d`.
In one run those are fixed links, and the user means an overwrite. In the other, the user has moved the links of the running machines to the next night, and means to keep the first.
Every disk and message is equal, also after A and B return. The second run needs the first record under its real path, so it stays in both. The link itself gives the later output in both.
