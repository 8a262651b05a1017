# Concurrent writes consumed the free-space reserve

**Found by:** an independent tester (model), durability. During one import, the free space of a small disk fell to 0%.

**Cause.** Only the first chunk of a block checked the free space, so all blocks in progress counted the same bytes.

**Fix.** Every write of more than one page checks it, together with the process's other running writes. Workers that share a file system can still overshoot by their simultaneous writes, each of at most 8 MiB.

**Cost.** Two `statfs` calls for each write.

**Test:** `SmallFileSystemTest`.
