# A replaced machine's running worker hid its lost shards

**Found by:** an independent tester (model), membership.

**Symptom.** A drained machine still ran when its empty replacement started under the same DNS name. After the old machine had stopped, a job completed on 4,000 of 6,000 rows.

**Cause.** The replacement's first worker recorded the host's disks as lost. Another worker of the old machine answered `LostDiskProbe` over its own connection, which erased the record. The replacement's empty disk was then the witness for every later loss. A new node id had the same effect, since it joined without an address probe while the name still resolved to the old machine.

**Fix.** Two workers count as one machine only if the leader reaches both at the host's name. `LostDiskProbe` opens a new connection to a witness before it forgets a loss. A witness that answers messages but not that connection is declared down, because it would also be a witness as a member of an import. `AddressProbe` keeps it out, and now also checks a new node id on a known host.

**Cost.** Not measured: a TLS handshake for each witness and for each further worker that first joins a host. A record is forgotten at least one tick later. A witness whose probe fails by accident is down until it has registered again. No format changes.

**An import erased the record too.** It did so if an undrained old worker was its member, and it committed its listing before that worker was declared down. A later job completed without the shard. Only `LostDiskProbe` and a registration, which both check the address, now erase a record. Stored commits lack `keeps_lost_disks` and replay as before. The import itself still counts the old worker as a witness, since that worker lists the old machine's files.

**Tests:** `MembershipScenarioTest.runningWorkerOfAReplacedMachineIsNoWitnessOfItsDisks` and `newWorkerDoesNotJoinWhileItsHostResolvesToAnotherMachine` failed before, as did `ReplacementMachineScenarioTest.anImportOnTheReplacedMachineDoesNotDisproveItsLoss`.
