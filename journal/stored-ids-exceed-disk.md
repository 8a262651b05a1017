# A job on a stored point dataset with ids was accepted although its result could not fit

- **Found by:** a developer (model), as the remainder of [an earlier fix](bugs/string-ids-result-exceeds-disk.md).
- **Symptom:** the job computed, and then waited with "the disks are full" on an otherwise idle cluster.
- **Cause:** the estimate omitted the ids in two cases. A jar's job may ignore them, and only its last round shows whether it does. A dataset of an earlier release has no `encodedIdBytes`.
- **Fix for a jar:** if the result fits only without the ids, the job runs unaccepted, with `result_may_exceed_disk` in its record. Its final commit accepts it, or an `admit_result` entry once the ids fit. If its write finds no space, it is refused like any unaccepted job. Entries of earlier releases lack the flag, and keep their outcome.
- **Fix for an earlier dataset:** the ids count as the blocks' length less their headers and 4 bytes a value. That is exact for float32, and never too much.

| Rejected option | Why |
|---|---|
| Always count the ids | It refuses a job such as the example's regression, whose result has a few bytes. |
| A method that declares the result's size | Existing jars lack it, and either default is wrong for some. |
| Call `listResultParts` early, or look for an override | The first breaks the mapper's contract. An override may return an array without ids. |

- **Cost:** on such disks `--detach` waits until the job ends, an outage refuses the job, and a refusal for space comes 35 s after the last round. Once accepted, a jar's job reserves the ids even if it ignores them, so an import beside it can be refused. The log has one new command and one new flag.
- **Fix for narrow values:** values stored in 1 or 2 bytes made that estimate too low, and only the blocks record their width. No exact estimate exists: 64 bytes of float32 and a 200-byte id are as long as 16 bytes and a 248-byte id. So 4 bytes a value give a lower bound and 1 byte an upper one, and between them the job runs unaccepted, like a jar's. A dataset whose length is exactly that of its values has no ids. The cost: on disks with less than about 1.5 times the dataset free, acceptance comes late for an earlier dataset with ids, and for one whose blocks have different widths.
- **Test:** `DiskShortageScenarioTest.aJarJobOnADatasetWithIdsDoesNotWaitForDiskSpaceOnceAccepted`, `aJarJobIsAcceptedOnceItsIdsFitEvenAfterAnElection` and `DiskSpaceTest.countsIdsBesideFloat32Values` failed before. `aJarJobThatIgnoresIdsCompletesWithoutSpaceForThem` guards against a wrong refusal. `countsIdsBesideNarrowValues` now checks both bounds, and not the single estimate that cannot exist. No scenario runs a job on such a dataset.
- **On processes:** with 38 MB of ids on two 64 MiB disks, a jar's k-means was refused after 38 s, and the example's regression completed before and after it.
