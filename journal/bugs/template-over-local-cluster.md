# A template that was copied over a local cluster started nodes on the loopback address

- **Found by:** a reader (model) of the code, as a lead.
- **Symptom:** After an emptied directory had [formed a second cluster](empty-disk-forms-second-cluster.md), copying the template over it kept `host=127.0.0.1`. The machine started no coordinator, and workers that no other machine could reach. `--host` gave an error that did not name the cause.
- **Cause:** The copy replaces `cluster.properties`, but not `machine.properties` or `nodes/`.
- **Fix:** `cluster start` refuses a directory that has a local cluster's `nodes/worker-0` and host beside another cluster's settings, and gives the steps.
- **Cost:** None.
- **Test:** `MachineSettingsTest.aTemplateThatWasCopiedOverALocalClusterIsRefused` failed before.

Omitting the host from a local cluster's `machine.properties` was rejected. The machine's coordinator would then start on a mix of the template's files and the local cluster's log.
