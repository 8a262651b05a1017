# `sudo stagger cluster start` left files that the service could not use

- **Found by:** a reader (model) of the code, as a lead.
- **Symptom:** Adding workers as root created root's node directories beside those of the service's user, and ran workers, and so users' jars, as root.
- **Cause:** Nothing compared the user with the directory's owner.
- **Fix:** `cluster start` and `coordinator restore` refuse root if `machine.properties` belongs to another user, and name the `sudo -u` command.
- **Cost:** Root can no longer start another user's nodes.
- **Test:** `MachineSettingsTest.rootCannotStartTheNodesOfAnotherUser` failed before.

The owner of the directory itself is no evidence: root may run a template that was copied with its owner, or a container's volume. Changing the user silently was rejected, because the nodes would inherit root's environment.
