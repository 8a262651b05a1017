# Scrubbing could not see damage under a cached page

**Found by:** a developer (model), who documented it as a limit.

**Cause.** The scrubber and the inventory read through the page cache.

**Fix.** Both use direct I/O where the file system has it.

**Cost.** A restarted worker reads its blocks from the device even if they are cached. That was not measured.

**Test:** `InventoryTest.verificationReadsTheDeviceAlthoughTheFileIsCached`, which counts the thread's device reads. Damage under a cached page was not reproduced.
