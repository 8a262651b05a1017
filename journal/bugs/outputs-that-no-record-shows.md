# Outputs that no record shows

Open cases from the journal, examined again by a developer (model). The code did not change for them, and they were not run on real processes.

| Case | Result |
|---|---|
| A night of 637f048 has no record, and the client reads its parent but lacks its directory | No longer occurs. The search asks the workers and fails: `NightSearchTest.anUnrecordedNightOfAnEarlierReleaseIsSkippedOnlyIfNoMachineHasIt`. |
| A link that no export has used, and that the client lacks | By reading, `--init` fails, and so does a search below such a link. Only a night that is itself such a link, in a parent that the client has, is skipped. The client and the leader see the same as for a date without a result. Only the workers could tell, so every skipped date would need every machine. [Since fixed](night-only-on-the-workers.md) while one of them is up. |
| `--local`, or an earlier release's client, writes at a recorded path on a machine without the directory | No rule can tell the [two runs](../second-download-unreported.md#open---local-and-an-earlier-releases-client) apart while that machine is down: neither sends the path to any node. The other machines use the recorded generation, as documented. |
| After a restore, a machine that no reporting worker has seen has a later output | No rule can tell two runs apart. In one, the machine joined after the backup and exported while the others were down. In the other it never existed. Every running node has the same disk, and the second run must not wait. |
| More than 1,000 paths were exported on the workers since the backup | Open, by reading: the oldest are not reported. A worker rewrites its list at each export and scans it before it registers, so the catalog's 100,000 paths need an appended file and a paged report. [Since fixed](restore-forgets-early-outputs.md). |
