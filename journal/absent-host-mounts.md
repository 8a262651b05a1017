# What a machine that is down may have at an input's path

## Problem

An independent test of [shards-need-evidence](shards-need-evidence.md) on real processes found inputs that were refused with all machines up, and completed on one shard with a machine down:

- No answering worker had the directory, so the client, which ran on a holder, uploaded its own shard.
- One machine had two host names, so its local disk looked shared once the other holder was down.
- Already known: all answering machines share the directory, and the absent one has its own files there.

All three took the answering machines as a sample of the absent ones. The invariant is now that a listing is authoritative only if the absent hosts are known to see the same directory.

## Options

| Option | Outcome |
|---|---|
| Wait for every absent host unless there is evidence | Rejected. Each dead machine would stop all jobs on shared storage, and every upload of a directory. |
| Let a local file system count as shared only while no host is absent | Rejected. It leaves the missing mount open, and stops clusters of several loopback hosts on one machine. |
| Upload unless the client runs on a registered host | Rejected. It compares addresses across NAT and containers, and refuses the home directory of a user on a cluster machine. |
| Record each worker's mounts at and below its allowed roots | Chosen. One record answers all three. |

## Decisions

- **Registration alone is too early.** A file system may be mounted after the worker starts, and its death would then stop jobs on it. Workers scan every 5 s, and only a change costs a log entry.
- **The scan reads `/proc/self/mountinfo`**, and touches no mount below a root, since one that hangs would block it. Mounts below an automounter are left out: they depend on each machine's recent use.
- **An absent host must match some member, not all.** The zones of one file system can have different server addresses.
- **The leader compares the tables.** An assignment has one flag for each path instead of a table for each host, and none while no host is absent.
- **Both the named and the resolved path must be shared.** A link on a local disk may be a directory on the absent machine. That is the third case.
- **No report means nothing is shared.** A machine that died under an earlier release must be removed before directories without evidence run.
- **The error tells the client, which decides.** Only the client knows whether its copy is one file or has evidence. Released clients already upload no directory after `shards may be missing`.

On three real workers with one stopped, jobs on a shared directory, on a mount made after the start, and on an uploaded directory outside the roots completed in 1.0 to 1.9 s.
No real network file system was tried: its lines of `mountinfo` are covered by `MountScannerTest`.

## One meaning for a location

- A host without `day[1]` expanded it as a glob, and added `day1`. The merge now keeps the listings with the shortest glob, and counts the other hosts as lacking the path.
- An outdated link `current` joined the valid manifests of two nights. Comparing last names misses `current/links`, and comparing whole real paths refuses `/data` on another disk of each machine. So the paths are compared below the allowed root.
  The first version also applied this to `--file-count`, which broke the supported layout of `findsALostShardBehindLinksWithOtherTargetsOnEachHost`.
- Python left `file_count` out of a job's identity, because it selects no files. But it can accept a loss, so it now counts. It may only be added to a job that had none.

## Limits, each with the ordinary run that has the same evidence

| Wrong run | Ordinary run |
|---|---|
| Host 0 has `a-0-of-1`. Host 2 has `b-0-of-1`, and is down or removed. | Host 0 has the whole input `a-0-of-1`, and host 2 has nothing. Listings, mounts and log are equal, since files come and go without a report. Waiting would stop that job, and after a removal would still not help. |
| With `--file-count 2`, the links lead to `night-1` and `night-2`. | They lead to `volume-1` and `volume-2`. |
| Shards lie outside the allowed roots, and the other holders are down. | A user uploads a home directory. |
| A machine with two host names is the last of its cluster. | A cluster of two hosts on one machine. |
| A machine loses a mount, gets files at its path and dies between two scans. | It dies with the mount. |
| One producer wrote other data, such as another `--night`, to the same directory. | It wrote the intended data. This is the reused directory. |

**Later.** The first four wrong runs are now refused, at the cost of some of their ordinary runs: [a sequence](bugs/sequence-of-one-machine.md), [a link](bugs/count-behind-outdated-link.md), [an upload](bugs/upload-of-last-forbidden-shard.md), [two host names](bugs/two-host-names-after-removal.md).

## Tests

`AbsentMountScenarioTest`, `AbsentHolderUploadTest`, `LocationMeaningScenarioTest`, `findsTheShardOfAnAbsentHostThatLacksTheSharedMount` and `test_other_file_count_is_a_conflict` failed with the earlier rules.
