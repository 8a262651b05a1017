# A glob skipped an unreachable directory

- **Found by:** an independent tester (model), inputs.
- **Symptom:** `disks/*/part-*` completed on 2,000 of 3,000 edges while `disks/1` linked into an unmounted disk.
- **Cause:** `Files.isDirectory` returns false for a failed `stat`, and a file above the depth of the glob is skipped.
- **Fix:** `LocalFileStore` reads the attributes, and throws if that fails for a name that the filter would enter.
- **Cost:** A dangling link that matches a directory level of a glob is an error, whatever it once pointed to.
- **Test:** `ListingCompletenessTest.refusesAGlobThatMatchesADanglingLink`.
