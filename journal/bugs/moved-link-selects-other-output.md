# An output behind a link was confused with the link's later target

**Found by** an independent tester (model). Each night was exported on the workers to `current/clusters`, and the link `current` then moved.

| Symptom | Cause | Fix |
|---|---|---|
| With the link moved back, a client without the directory got the later night's centroids, and `output delete` withdrew that night. | The leader matched the export's location, and the highest generation won. | For a match through a link, the leader asks the workers where it leads. It refuses if that is another recorded output, and on no worker the matched one. |
| A declared restore revived a replaced generation of the earlier night. | Workers stored only the location, and resolved it at the time of the restore. | They also store the real paths. |
| `output delete` of the earlier night removed nothing and named no host. A returning worker kept a replaced generation there. | Both resolved the location again. | Both use the record's real path. |
| With another link target on each machine, `output delete` removed one machine's directory. | The record has one real path. | A worker also accepts a target to which it has exported. |
| `output delete` left an earlier generation that a host had kept, and named no host. | The request had only the last generation. | It has all that the record knows. |

Refusing every location that names two records was rejected: that is the ordinary state of such a link from the second night on.

## What the first fix broke

A second independent tester (model) lost files with it, twice. Neither loss was in a release.

| Trigger | Cause | Fix |
|---|---|---|
| `output delete current/clusters`, with the link at a new, empty night, removed the last night. | The record stood, since the target had none, and deletion now followed its real path. | A deletion through a link needs one worker on which the link leads to that output. |
| After `cp -a night-1 night-2` and an overwrite, deleting night 2 also removed night 1. | A copy's `_GENERATION` makes the original's number an earlier generation of the other record. | Earlier generations are deleted only at the record's own real path. A lookup no longer takes them as proof of one output. |
| With all workers paused, the lookup took the other night. | No answer counted as a confirmation. | It is refused, and can be repeated. |
| After a restore, a reported output had no real path, and a deletion was reported for the link's later record. | Reports had only the location. | They have the real path. |

## One machine that misses the move

A third independent tester (model) left one machine's link at the earlier night. These were in no release either.

| Trigger | Cause | Fix |
|---|---|---|
| After such an export, deleting night 1 by its real path removed night 2. | A worker followed the record's paths, whatever the user had named. | It resolves only the named path. The request's real path is gone. |
| Night 1's real path gave night 2's centroids. | The outdated host's path named night 2's record, and the highest generation won. | A record's own real path goes ahead of another's path on one host. |
| With the link moved to an empty night on two machines, `output delete current/clusters` removed night 1 from all three. | The first confirming answer sufficed. | Every answering host with a part must confirm, unless the record is deleted already: a link that is the output itself then dangles, and a repeat was refused. |

Identifying an export by its most frequent real path was tried and undone. A fourth independent tester (model) added three machines with another link to two, and the replaced generation stayed current. Refusing such an export was rejected: it looks the same as one machine whose disk was replaced behind a link.

**[Since fixed](alternating-link-swaps-records.md).** With another target on each machine, a deletion by one machine's real path withdraws the record, and leaves the other machines' directories without naming them. So does a deletion after one machine's directory was moved behind a link.

**Cost.** A lookup or deletion through a link needs a worker, and takes one round trip. While a worker is silent, a deletion takes 2 s more, and so does a lookup that no other worker confirms. Two control messages are new.

**Tests.** Twelve tests of `MovedLinkScenarioTest`, `OutputDeletionScenarioTest.aRepeatedDeletionOfALinkReachesAHostThatWasDown`, `.aDeletionFollowsEachMachinesLink` and `.anEarlierGenerationThatAHostHasKeptIsRemovedToo` failed before.
