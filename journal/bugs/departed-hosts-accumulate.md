# Workers never forget an ephemeral host

- **Found by:** an independent tester (model).
- **Symptom:** Each host leaves an empty file `blocks/host-*` on up to eight other workers, and an entry in their registrations: 78 files after 73 hosts.
- **Cause:** `KnownHosts` tells a restored coordinator which machines its backup lacks. A worker sees only the members of its assignments, so it cannot tell an expired host from one that is down.
- **State:** Open. `KnownHostsTest.theRecordOfDepartedEphemeralHostsIsBounded` is expected to fail.

No fix was built. Omitting ephemeral hosts would let a restore end without a machine that has a later output or the only copy of a block.
A bound needs an order and the ephemeral flag, which the file names lack. The better fix is that the leader answers a registration, or a periodic report, with the listed disks that have expired.
