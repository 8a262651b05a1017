# Cases in which the catalog's readers took the wrong output

**Problem.** An independent tester (model) ran the [catalog](output-catalog.md) on real processes, and found six wrong answers of its readers with exit code 0. Two more were known.
Each came from a comparison that assumed more than a record states.

| Assumption | Counterexample | Rule now |
|---|---|---|
| A lower generation at a deleted path is stale | An older output that is renamed there | A record lists the generations that its path has had. Beyond 100, it keeps an upper bound of the forgotten ones. |
| A higher generation is a later export | One of `--local`, whose numbers start at a later time | An import needs exactly the recorded generation. |
| The highest generation among a path's names counts | A link that is pointed back to its earlier target | If the real path has a record that the other has not replaced, the client refuses. |
| The client can resolve each link | A link to an output that its machine has missed | It follows dangling links too. One without a record fails the search. |
| An upload's location names its output | A directory of links, or a glob above the output | Each listed file's output is compared. |
| An upgraded record has directories | A night that was withdrawn with `rm` | A search without its own copy asks the workers. |
| No record means no output | A night of 637f048, or an evicted one | The log has the hash of every such path, and only those nights cost a listing. |
| The workers that are up see every night | An unreadable parent, and holders that are down | The listing role `absence` needs every host to find nothing. |

## Options

- **List every skipped night on all machines.** Simplest, but each first night, and each night after a gap, would fail while any machine is down. For the same reason, a parent that is only missing still waits for no host.
- **Prefer the real path's record.** Wrong where machines resolve a link differently: a machine that missed an overwrite has exactly the lower record's generation. The two cases look the same if all holders were down, so the client refuses.
- **Take the path's generations from the replaced ones.** Those lack a generation whose holders were all down, which would then return as plain files. Records of earlier releases have only that list.

A skipped night costs one more request. A night whose previous day has a record of this release costs nothing more, except for one request through a link. Neither was timed.

## Remains

- The log has only hashes of unrecorded paths, so Python must guess their names. It tries the 62 dates before `before`, and misses other names.
- Below a parent that the client lacks, a night that no export has written there, such as a renamed one, is skipped while its holders are down.
- `--init` with the path of a night that was removed before the upgrade takes its recorded centroids.
