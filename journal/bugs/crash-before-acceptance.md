# A crash before k-means is accepted

The developers (models) recorded that k-means is accepted late, and that an earlier crash fails the job if a shard has one copy.

`EarlyCrashScenarioTest` crashes the only holder of a shard after each of the job's first three log entries, for 1 s and for 100 s. All six jobs complete with
every point, and no product code was changed for that: the leader already waits for the host. With an outage of 300 s the job was refused, unaccepted, with the host's name.
That is the documented limit of 2 minutes. The input and the idempotency key remain, so the command can be repeated.

A machine that never returns takes the only copy of its shard with it, which no design can compute without. Accepting earlier would need the second copy earlier,
which [costs iteration time](../background-replication.md) and only shortens the interval. It was not changed.
