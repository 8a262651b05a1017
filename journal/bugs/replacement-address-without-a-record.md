# A peer without a record sought a moved replacement at its old address

**Found by:** a developer (model), by reading the fix in [replacement-address-after-restore.md](replacement-address-after-restore.md).

**Effect.** A peer that was restored from an earlier release's backup, or emptied after the move, sent to the address with which the replacement joined. While that peer led, the moved coordinator was `UP` but got no entries.

**Cause.** Without the file `address-PEER`, a peer could not tell whether its configured address or the one in the Raft configuration was newer.

**Fix.** It asks. While the two differ, `PeerConnections` sends to the join address and reads the status at the configured one, once for each election timeout. When the replacement answers there under its own identity, the connection moves. A predecessor that still listens there has another identity. The `address-PEER` files are gone.

**Rejected.** Always using the configured address passed both tests below, but a member that restarts before a new host name is distributed would lose the replacement. Not built: replicating the new address needs a leader, which a moved cluster may lack, and Ratis keeps the first address of a peer id anyway. For the same reason the join addresses need a second gRPC transport, which never listens.

**Cost.** That transport and one polling thread, only on a member whose two addresses for a peer differ.

**Tests:** both in `MovedReplacementTest`. `RatisLogTest.replacementIsReachedAtItsJoinAddressAfterARestartWithAnOutdatedConfiguration` covers the opposite case.
