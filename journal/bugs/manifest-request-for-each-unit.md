# Each unit requested the checkpoint manifest

- **Found by:** a review (model) of the design.
- **Symptom:** A burst of losses early in an attempt would have the leader send about 1,700 manifests of 1 MB.
- **Cause:** Each unit without a backup made its own request.
- **Fix:** A worker's units share the request that is in flight.
- **Cost:** None.
- **Test:** `RepeatedLossTest.unitsWithoutBackupsShareOneRequestToTheLeader`.

The load on the leader was not measured.
