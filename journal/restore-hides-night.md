# After a restore, `{previous-date}` skips a night that only absent machines have

- **Found by:** an independent tester (model), lookups.
- **Symptom:** a night follows the backup, on two of four machines. After the restore those two stop, and the next k-means starts from the night before, with exit code 0.
- **Cause:** the restore loses the `PublishedOutput`, and nothing records it again.
- **State:** open. No fix was built, for lack of time.
- **Design:** each worker keeps a durable list of the generations that it has published, and reports those that the coordinators lack when it registers. If the holders never start after the restore, no node that is up knows the night.
- **Rejected, not built:** recording what a lookup finds covers only the paths that were looked up. Refusing every lookup while a host is absent after a restore fails valid nights.
- **Test:** `ReplacingDownloadScenarioTest.aNightThatFollowsTheBackupIsFoundWhileItsHostsAreDown`, expected to fail.
