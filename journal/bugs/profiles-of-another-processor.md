# Method profiles of another processor slowed k-means by half

- **Found by:** the [run on 472 machines](../brief-night.md).
- **Symptom:** On AVX-512, k-means' compute threads took 40 s a worker, against 29 s at 8923a05b.
- **Cause:** The JVM caches were recorded on a machine with only AVX2, as an image's are on its build machine. Their profiles name the classes of 256-bit vectors, so C2 compiled the kernels badly for 512 bits.
  Apart from that, `VectorGaps` boxed a vector that was the receiver of a call in a branch that had not run.
- **Fix:** The caches record the processor's flags, and a worker with other flags ignores the profiles. That vector is now an argument.
- **Cost:** Such a worker loses the profiles' gain in its first job.
- **Test:** `InstallationStateTest.profilesAreUsedOnlyOnTheProcessorThatRecordedThem`. The boxing has no test, since it needs AVX-512 and C2.

Compute seconds of one worker in its second job: 600,000 points of 128 dimensions, k = 2,000, 30 rounds. One run on each of three machines of family 25 with VNNI, so each figure varies by about a tenth.

| Build | Seconds |
|---|--:|
| 8923a05b, with foreign profiles | 27 |
| ced74f7a, with foreign profiles | 33 to 41 |
| Without a cache, or with `-XX:-AOTReplayTraining` | 20 to 21 |
| With a cache that was recorded there | 25 |
| Without a cache, and without the boxing | 18 |

Wrong guess: that the shuffle in `reduceRows`, where the allocations were, cannot be compiled without boxes. Replacing it seemed to halve the time, but patching the jar had also dropped the cache.
Replacing the branches by `max` and `min` did not remove the other boxing by itself.

Earlier figures with VNNI on separate machines, such as `page`'s 307 s, also used caches that were recorded with only AVX2. They have not been repeated.
