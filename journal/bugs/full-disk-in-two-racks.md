# With two racks, one machine's full disk blocked every job

- **Found by:** independent tester (model), runtime.
- **Symptom:** jobs retried "1 of 2 required failure domains succeeded", although both racks had space.
- **Cause:** a write tried the writer and spares in other failure domains only. With two domains, nothing could replace the writer's own copy.
- **Fix:** after a failed write, the candidates also include up to five workers of the writer's domain, from a random start.
- **Rejected:** adding them to every write, which would change where healthy clusters hedge a slow disk.
- **Cost:** the first write on a full disk waits for one retry, 500 ms, and so does the first after 5 s without a failure.
- **Test:** `DiskShortageScenarioTest.aJobCompletesIfOneDiskIsFullInOneOfTwoRacks`.
