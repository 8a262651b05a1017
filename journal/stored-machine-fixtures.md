# Archives of each release's machines

**Problem.** The only stored cluster was a local one of 637f048. It had no output on the workers, no removal and no unfinished export, which are the data whose code was about to be deleted.

**Options.** The log identifies an output by the hash of its real path, so an archive must reopen at the same path, with other files on each machine.

| Option | Outcome |
|---|---|
| A local cluster, as before | Not built: one host, and a path that changes with each extraction |
| A link to `/proc/self/cwd` | Not built: the real path differs between machines and between extractions |
| A fixed directory under `/tmp` | Not built: all machines share it, and two test runs collide |
| A mount namespace for each machine, with its disk at `/srv` | Chosen. The process tests already need namespaces. |

**The interrupted export.** A debugger suspends only the thread that would publish on the second machine, so that worker stays up while the first publishes. This works unchanged for all three releases, and needs no hook in the product.

**What an archive cannot keep.** Inode numbers, so the test rewrites each `_INODE`; and change times, which only the deleted ordering of downloads read. The test also touches the staging directories. Otherwise they would count as idle from 12 hours after the archive's creation, and the test would change by itself.

**Provenance.** The script of d0003b42 wrote the three archives, each with that release's own build. The present script writes only the present release's, and its archive passed the same test.

**Found.** Release 9d369297 refuses its own complete output as an input, if an unrelated machine was removed after the export. The test covers that case since imports take `_GENERATION_PARTS` as evidence.

**Wrong guess.** That every stored k-means output is a warm start from any machine after the upgrade. A record of 83cadd4 names no job, and 637f048 has no record, so only the machine with the centroids can start from those.

**Cost.** The archives take 150 to 170 kB each. Each case takes about 35 s on four cores, mostly for the start of about 50 commands.

**Not covered.** Three coordinators, an unfinished import or iteration, S3, and the log command for a cloned disk, which `RemovedCommandTest` replays from its bytes.

**Found by an upgrade of three coordinators and three workers, outside the suite.** `pagerank --rounds` refused a complete output of 637f048 or 83cadd4 as its warm start, for lack of evidence. A client without a copy names the output, not its table, and `DeclaredTable` counted the rows only of a named table. `EarlierReleaseTableScenarioTest.countsTheRowsOfAWarmStartThatNamesTheOutput` failed before.
