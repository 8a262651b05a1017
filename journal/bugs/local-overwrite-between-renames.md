# A kill or error during a local overwrite lost the earlier output

- **Found by:** code review (model); an independent tester (model), recovery, found the deletion.
- **Symptom:** After `SIGKILL` at the second rename, the path was empty. After two I/O errors, the earlier output was deleted.
- **Cause:** Publication took two renames, and the clean-up deleted the staging directory whatever it held.
- **Fix:** `renameat2` with `RENAME_EXCHANGE`. Where the file system lacks it, as NFS does, two renames remain. No clean-up deletes an output that was moved away and not replaced, and the next export to the path moves it back.
- **Readers:** [Stagger's commands move it back too](own-warm-start-after-killed-overwrite.md). Other programs find no directory until then, and never a mixture.
- **Why the gap cannot be closed:** A rename replaces only an empty directory, and a symbolic link replaces no directory. So a plain output directory either leaves its path for a moment, or is changed in place. In place, each call changes one entry, and two outputs differ in `job.json` and in a part.
- **Other options**, by reasoning: Each file could first become a link through one switchable link. But `ranks/` stays a plain directory, and two exports can have different part names, so `job.json` would stand beside dangling parts. Making every output a symbolic link is atomic, but not for the first overwrite of an existing one, and `mv`, `cp -a` and `rm -r` would handle only the link. NFS was simulated, not run.
- **Test:** `LocalStagingAreaTest`. `aKillBetweenTwoRenamesLeavesAnOutputAtTheTargetItself` is expected to fail.
