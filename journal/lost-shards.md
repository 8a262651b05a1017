# A job fails when its input may have lost shards

Superseded by [shards-need-evidence](shards-need-evidence.md).

## Problem

Machine-local input is the union of what the machines list. At 637f048 the only guard was that every *registered* machine answers. After `cluster remove`, or a return with a wiped disk, the smaller listing looked complete: PageRank exited 0 with 442,113 of 498,474 vertices.

## Options

| Option | Outcome |
|---|---|
| Compare with the first attempt under the same idempotency key | Not enough: the machine usually dies before the first listing, and most commands have a random key. Kept only as a proof of completeness. |
| Require a manifest for all machine-local input | Not built. It breaks every existing nightly. |
| Refuse all machine-local input after any loss, until an operator clears a flag | Not built. Clearing it for tonight's input also clears it for last week's, and on 800 machines it would be cleared by script. |
| Trust an equal listing from any earlier job | Not built. A new shard that only the dead machine had would be missed. |
| Remember each lost disk with its time, and refuse input that is older | Chosen. The next night's input needs no action. |

Three additions close what that rule leaves open. A `_MANIFEST` proves completeness, and so also ends the wait for a machine that is not needed. `--accept-lost-shards` names hosts, so a flag that stays in a script does not cover the next loss. The last listing of each location records which hosts had files, because input often lies on another disk than the worker's blocks.

## Details that needed a second thought

- The rule compares two ages: the oldest file's on its own host's clock, and the loss's on the leader's. Clock offsets between machines cancel, and a delayed listing errs towards refusal.
- It uses the modification time. The change time moves with `chmod`, which is unsafe, and the birth time survives an overwrite in place, which would refuse for ever.
- One wiped worker on a machine with several is no lost machine. The first idea, "another worker of that host is still registered", is wrong while a wiped machine's workers register one by one. So a worker whose disk predates the loss must itself take part in the listing, and only that commit forgets the loss.

## Evidence

`LostShardScenarioTest` gives each simulated host its own directory. Eight of its nine cases fail at 92156a4, the parent of the fix f8a6204. The ninth guards against a false refusal.

## A wrong answer that the new check found

The checker's last phase restores shards, so some files end up on two machines. With seed 902, both k-means jobs then had about 2,770 wrong rows in 20,000. The first guess was the new manifest. The bug was already in 637f048: a worker that read parts of two consecutive files put them into one partition, although other workers read the bytes between them, so labels came out in another row order. `InputListing.listRuns` now ends a run wherever it skips bytes.

## Not covered

Without a manifest: a shard that no job has listed and that was deleted, was never written, or was lost before all other shards were finished. The same holds for a machine that returns with an old copy of its disk and still has some files of the input.
