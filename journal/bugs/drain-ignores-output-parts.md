# A machine with the only copy of an output's parts was called safe to stop

- **Found by:** an independent tester (model).
- **Symptom:** `cluster drain` and `cluster remove` succeeded silently. The output stayed `CURRENT`, but could be neither read nor exported again, since its result had expired. Ephemeral machines got parts too.
- **Cause:** the record did not name the hosts with parts, so only blocks counted.
- **Fix:** it names them. The drain still moves the blocks, but then fails with the outputs and the remedies, and the removal of the machine's last running worker is refused. A result does not expire while a current output of it has parts on an ephemeral machine.
- **Rejected, not built:** refusing the drain itself, since the next export would put parts on that machine again. Keeping parts off ephemeral machines would put a whole result on a few others, and is impossible if all are ephemeral. Copying parts between machines is a new transfer protocol.
- **Cost:** the hosts in each record, and one pass over the catalog at each job's end. With ephemeral machines, results use disk space until `output delete` or `job delete`.
- **Remains:** the records of earlier releases name no hosts, and are not protected.
- **Test:** `PartHolderScenarioTest` failed before.

## A whole output on one machine

An export that completes without a failing machine may put every part on one other. That loses nothing that another placement keeps: each part is on one machine anyway, and the result stays on two until it expires. The record names that machine like any other.
