# A paused member outside iteration

Iteration moves a paused worker's partitions to their replica holders. Import, join and export have no replicas yet, so a paused
member held them for the whole 10 s failure timeout.

| Option | Outcome |
|---|---|
| Shorten the failure timeout | Not built. Declaring a worker down starts repair of all its blocks. |
| Replicate shuffle state, so that a peer can take over | Not built. It doubles the import's bytes in every run, for a rare event. |
| Restart the stage without the member, which stays up | Chosen. The leader already has the heartbeats, and a restart is the tested path of a crash. |

A restart loses the work so far, so it waits until the silence has lasted as long as that work, and at least 1.5 s. Its cost is then at most
about twice that of the better choice in hindsight.

A worker that misses the import also misses the job's iteration. On four workers, a 2 s pause would so cost a third more time. At most one
worker in eight is therefore left out of an import. The sole worker of a host is never left out: the leader cannot see whether the input
is on that host's disk, and the job would be refused if it were.

In the simulator, with a worker paused at submission, a tiny PageRank took 1.2 s on eight workers. On four, where the rule does not apply,
it took 9.6 s.

## Without the two exceptions (4c7e864)

Those two rules kept the 10 s stall where it matters most: a real pause stops a whole machine, and small nodes have one worker each. On 24
one-core machines, the export's wait took back most of what PageRank had gained after a pause.

| Former rule | Replacement |
|---|---|
| Never leave out a whole host | The listing's checkpoint says whether the input is on the hosts' own disks. Before it exists, the leader restarts anyway. An attempt that finds that it needs an absent host says so, and the job waits. |
| At most one worker in eight | The silence must exceed what the job loses without the worker, estimated at 10 MB of its memory estimate for each thread and second. That is the rate of the full-size PageRank; k-means has about 4 MB. The same estimate restarts a young import when a worker returns. |
| Refuse machine-local shards once a host is down | Wait until the host has been down for 2 minutes. Counting from the failure, not from the submission, keeps the refusal quick for a machine that died long ago. |
| 1.5 s of silence for every stage | 0.8 s for a join or an export, where a needless restart costs little. An export to a shared location already hedges, so it restarts only if two failure domains are silent. |

Leaving workers out can itself cause a failure: the job no longer fits, or no member sees the path. The leader defers such a failure until the
workers answer or are declared down.

In the simulator, a tiny PageRank on four hosts with one paused now takes under 2 s instead of 9.6 s. An export takes under 1 s if the pause starts
with it, and under 0.1 s if it started 1 s earlier. On 12 real processes with 3.3 million ranks, one worker was stopped just before the command:
`--output-on-workers` took 0.35 to 0.42 s, against 0.40 to 0.48 s without a pause. Separate machines were not measured again.

## Telling shared input from shards

Wrong guess: that a directory is shared if every answering host lists the same files. That also holds if only one host answers, and for copies
of which the absent host has a newer one with more files. Both cases imported a part of the input without an error. Hosts now compare the inode
number and change time of their first file (5526efc). A file system that gives each client its own inode numbers counts as machine-local, which
costs only a wait.

Cloned disk images agree on both values. Outside a list of network file system types, the identity therefore also covers the device, boot id and
kernel host name (828702c). A probe file would need no list, but inputs are often read-only. No real NFS server or cloned image was tested.

Second wrong guess: that equal names, sizes and three 4 KiB samples prove a copy. Shards of mostly zero vectors, or a copy with one corrected row,
pass that test. Hosts now compare a CRC-32C of the whole file, but only if its modification times differ. Always comparing would make every host read
all of an unrecognized shared file system.
