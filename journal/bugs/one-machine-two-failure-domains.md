# One machine counted as two failure domains

**Found by:** an independent tester (model), operator tools. After `cluster start --workers 2 --failure-domain rack-a` on a running machine, its loss destroyed three datasets.

**Cause.** Each worker kept the name from its own start, and only names were compared.

**Fix.** The leader does not propose a registration while another worker of that host is up, or registering, under another name. `cluster start` refuses a new name while the machine's workers run. No transition changed, so old logs replay as before.

**Rejected or wrong.** Giving a new worker its neighbors' name would never complete a renaming, since killed workers can still be listed as up. Renaming the neighbors changes the verdicts of running commits. The first version of the command's check resolved the local host name despite `--host`, which broke first starts where that name has no address.

**Cost.** Workers of one host can no longer have different names, except in a local cluster.

**Test:** `MembershipScenarioTest`, `MachineFailureDomainTest`.
