# A coordinator is one process, and restarted coordinators compare with all

Three ways to lose a committed entry had one cause: a member trusted a peer id, or a count of peers, that did not prove what it assumed.
This replaces the fixes in [cloned-coordinator-leads](bugs/cloned-coordinator-leads.md) and [four-of-five-with-two-old-disks](four-of-five-with-two-old-disks.md).

## A clone of a coordinator's disk

Ratis 3.3.1 records a vote by peer id (`VoteContext.checkTerm`), so the original and its clone both get one voter's vote in one term. Its pre-vote check also exempts the
current leader's id (`checkLeader`), so a clone of the leader deposes it. The earlier entry saw only the outage; two leaders of one term follow from these two methods.

Each process now has a random id in its `PeerStatus`, which a vote request carries. The voter reads the status at the one address to which it sends that member's requests, and refuses another id.

| Option | Result |
|---|---|
| Probe at each vote and pre-vote | Chosen. One status request on an open connection, outside the request lock. |
| Accept the configured or the join address | Two processes could pass. |
| Cache a verified id | The original stays valid after a DNS name has moved to the clone. |
| A leader that steps down if another process has its address | It has already led. |

**Cost:** a candidate that can reach the voters, but that they cannot reach, is no longer elected.
**Remains:** voters whose configurations or resolvers give different addresses for one member, while a clone runs at each. Each clone then has a voter that sees only it.

## Four of five after a full restart

Four members elected a leader after 5 s, unless a worker reported a newer position. With two old disks and no such worker, that lost a committed entry, and the earlier entry proves that no rule
can tell this from an ordinary start of four. So the start of four is gone: a member needs all peers, or three that have caught up. This deletes the replay against the workers' positions.

**Cost in availability**, with five coordinators of which one is dead:

| Event | Before | Now |
|---|---|---|
| One more restarts | Catches up at once | The same |
| Two or more restart together, or the whole cluster | A leader after 5 s | No leader until the fifth starts, with its disk or an empty one, or until `--force-vote` |

Three coordinators have always behaved this way.

A later review (model) looked for a safe way back, by reasoning only. `VoteGuardTest.fourOfFiveRestartedMembersElectALeader` is expected to fail.

| Idea | Why it was not built |
|---|---|
| A marker outside the data directory proves that the disk is current | A copy of the directory may have run on another machine in between, which weakens the protection against clones. |
| A clean stop stores its last entry on the peers' disks | The documented backup stops all coordinators and copies their disks, so old disks would confirm each other. |
| A clean stop leaves its last entry in the memory of running peers, valid for one start | It appears safe, but covers neither a crash nor a restart of the whole cluster, which is the regression. It needs its own fuzzing. |

## A member that was replaced twice

This was an untried lead, and it reproduced at the first attempt. A member with an old disk and an old configuration compared logs with the first replacement, which still ran, and elected a leader without an entry that only the second replacement held.

The first design was to count only the peers of the newest reported configuration. By reading, that deadlocks three members when one restarts while another is joining, because a joining peer is in no configuration yet and the leader needs the restarted one.
It also blocks a full restart in which an old disk has an identity that was since replaced. So a peer is excluded only if it has a log, and the newest configuration has another peer of its node that joined at another address.
At the same address, that member cannot be running. Statuses now carry the join addresses, so the old disk also finds the second replacement.

## Tests

`ClonedMemberTest` and `RatisLogTest.fourOfFiveMembersWithTwoOldDisksWaitForAnEntryThatNoWorkerReports` were expected to fail. `ReplacedTwiceTest` failed before.
The long `RaftFuzzTest`, with network cuts, passed 25 batches of seed 1 with three members and with five.
