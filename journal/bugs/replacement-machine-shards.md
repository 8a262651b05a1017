# A larger replacement machine hid its lost shards

- **Found by:** an independent tester (model), operator's tools.
- **Symptom:** An empty machine returned under its old name with more workers. PageRank completed on 60,000 of 80,000 edges.
- **Cause:** A lost disk was excused by any other disk of its host, including the empty disk of a worker that had just joined. If only new workers joined, no loss was recorded at all.
- **Fix:** A new worker of a known host records all earlier disks of that host as lost. `LostDiskProbe` removes a record once one of its disks answers a probe that started after the record.
- **Cost:** Two additions to the log: `records_new_disk`, without which an old entry records nothing new, and `forget_lost_disks`. If all old workers of a machine are silent when a new one joins, older shards are refused until one answers.
- **Test:** `ReplacementMachineScenarioTest`.

## Rejected without building

- Counting only disks that registered while the lost worker was up. A machine can be replaced before its workers are declared down, as when the whole cluster is stopped.
- Counting only disks that registered before the lost one. Wiping a machine's first worker would then refuse its intact shards.
- Waiting for the next listing to clear the record. The same false refusal remains until a job runs.
