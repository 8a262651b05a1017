# A replaced machine evicted its replacement

**Found by:** an independent tester (model), operator.

**Symptom.** A crashed machine was replaced under its DNS name, and later booted again. Its worker took the node id and received output parts, and a job completed on 4,000 of 6,000 rows.

**Cause.** Any new incarnation could register, and the old disk erased the record of its loss. The transport also had one link for each address, so the old machine's connection alone cut the replacement off from the leader's messages.

**Fix.** For each worker of a known host, `AddressProbe` opens a new connection to its advertised address, and admits it only if the same incarnation answers. This needs no new metadata, so it holds after an election and while the replacement is down. A connection that another incarnation displaces keeps sending its own peer's messages.

**Rejected without building.**

- Refusing another disk only while the member answers: the old machine would win during a restart of the replacement, and then lock it out.
- A tombstone for each replaced disk: an original disk could not be put back.
- A check by the worker: its own `/etc/hosts` often maps its name to itself.

The first fix probed only a changed disk, to save a handshake at every cluster start. Metadata from a backup that is older than the replacement has the old disk, and admitted the old machine.

**Cost.** Not measured: one TLS handshake for each registration, repeated every 2 s for a refused worker. A replacement at another IP address joins only once the leader resolves the name to it; the JVM caches addresses for 30 s.

**Remaining, from reading.** Machines with copies of one data directory are not distinguished. Of two processes with one explicit `--id` and different addresses, the later one still wins.

**Tests:** `MembershipScenarioTest.replacedMachineDoesNotRejoin`, `replacedMachineDoesNotRejoinAfterARestore` and `NettyNetworkTest.deliversToBothProcessesThatAdvertiseOneAddress` failed before.
