# A `{a,b,...}` glob of more than 255 bytes was refused

**Found by** an independent tester (model), outputs.

**Symptom.** An input with 30 dates in braces failed with "File name too long".

**Cause.** The workers' listing, the check that an output does not contain its input, and run files passed the glob to `File.getCanonicalPath`.

**Fix.** They use `FileAccess.resolveRealPath`, which resolves only the longest prefix that exists.

**Cost.** One `stat` call for each name that does not exist.

**Test.** `RunFileTest.globMayExceedTheMaximumFileNameLength` failed before.
