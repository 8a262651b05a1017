# `zstd --long=31` was refused

**Found by** an independent tester (model), as a lead.

**Symptom.** "Frame requires too much memory for decoding".

**Cause.** The library limits the window to 128 MiB by default.

**Fix.** The reader allows 2 GiB.

**Cost.** A thread that reads such a file holds up to its window of output in native memory, which admission does not count. A file of that size was not run.

**Test.** `DamagedFileTest.readsZstdWithTheLargestWindow` failed before.
