# Tests of replaced mechanisms

The fixed-point runtime, the graph import, the exact-round reduce, the job scheduler and output deletion were replaced after 8de555d6. A model that wrote none of these changes read the diff of the existing tests. Where a test had changed, its original limit or workload ran again on the new code, and assertions checked that its faults still hit a running job. No loss or wrong answer appeared. All times are simulated.

## Weakened, and the original fails

These are marked as expected to fail. Each costs only time.

| Test | What had changed | With the original |
|---|---|---|
| The four `…CostlyRebuilds` tests of `ExactRoundStageTest` and `ExactRoundRecoveryTest` | They lost their marker because their job sent its cache, so a move cost 4 ms instead of 40 ms. That workload is now `…WithSentCaches`. | A job that rebuilds regains 29 slices (limit: over 50) and 7 (45 to 60), keeps 27 away (under 8), and takes 2.64 s (2.60 s). The last [now passes](exact-round-slow-workers.md#costly-rebuilds). |
| `HandoverTest.jobInThreeGroupsTakesTwoThirdsOfAcceleratedBarrierTimeAtDefaultTolerance` | See the next section. | 946 ms (899 ms) |
| The two `…InProportionToItsSpeed` tests of `UnevenImportTest` | Two tests gave a worker at a third of the speed 4 to 8 of 60 units. Their successor limits only the time, to 1.5 times. | It built 3 and 0 units, [until it planned missed phases in one task](import-locality.md#a-slow-worker-built-no-unit). Both pass. |

## HandoverTest's limits moved with its baseline

The limits are relative to `--sync barrier`, which lost Anderson mixing and the gathered solve. With the same slow worker:

| Tolerance | Barrier at 8de555d6 | Barrier now | Partial now, in three groups and in one |
|---|---|---|---|
| 1e-6 | 1,349 ms, 27 exchanges | 6,008 ms, 113 | 946 ms, 27; 838 ms, 17 |
| 1e-10 | 3,579 ms, 43 exchanges | 10,718 ms, 183 | 1,636 ms, 47; 1,388 ms, 27 |

So "two thirds of the barrier" became 3 to 4.5 times looser, and a ratio to today's barrier overstates the gain. The comparison is approximate, because the old fixture charged work only for sweeps. The old barrier's times are now absolute limits. The old limit of 45 exchanges at 1e-10 is missed by 2 in three groups. It is not pinned, because an exchange no longer makes any worker wait.

The four cases at the default tolerance also ended before their slowdown after 1 s, so they injected no fault in partial mode. `jobMeetsTheSameLimitsIfWorkerSlowsDownEarlier` asserts that the job is running, and takes 892 to 1,022 ms. `otherWorkersContinueWhileWorkerIsDelayed` keeps its limit, in rounds.

## Restored, and passing

| Test | What was missing |
|---|---|
| `SurplusCopyScenarioTest.aJobOnTheDatasetWithTheSurplusCopiesKeepsItsAttempt` | The workload had changed to a dataset without surplus copies. |
| `ReadErrorScenarioTest`, `DifferingCopyScenarioTest`: `…ImportsTheInputAgain…` | The old cases now delete their input, so no test had these faults with an input. |
| `GraphImportStageTest.makesPartitionsWithManyRemoteTargetsSmaller` | Its factor of 3 had become 1.5. |
| `GraphAlgorithmsTest.certifiesRanksWithoutReassignment`, `CustomJobContractTest` | No healthy worker counts as slow, and a slow one keeps a unit. |
| `UnevenImportTest` | A worker that is 10 times slower reads under a third of its splits. Clustering tasks end out of order. |
| `WarmStartOrderTest` | The order of a warm start was tested in the phases only, not from its file. |
| `SizeLimitsTest`, `TextIdPoolTest` | A result above a block, an out-degree above 2^31, and ids with equal hashes |

## Accepted

| Change | Reason |
|---|---|
| `StageHarness` commits a block with one live holder on a grid | The leader now repairs such a block before it commits. With two holders required, every exact-round, fixed-point and import stage test passes. Only one new churn case of `PipelineRuntimeTest` needs the change. |
| `FixedPointFaultTest`, and `StreamContinuityTest` as `GridExchangeTest` | Equal seeds and faults, with group sizes for group rounds. 314 of 320 random faults and all 64 pauses hit a running job. |
| `CheckpointProgressTest` allows a second commit | It is the final one, within the same time limit. |
| `checkpointsAfterOneRoundThatOutlastsTheInterval` has tasks twice as long | It also passes with the original ones. |
| Random exact-round faults skip a victim that shares a unit with an earlier one | The old victims were chosen for the same property. |
| Two `OverlappingExportScenarioTest` cases slow a host | That fixes the order that the fault needs. Both also pass without it. |
| `MembershipTest` waits 700 ms instead of 100 ms between two replacements | With 100 ms, seeds 52, 74, 81 and 148 of 150 hang. `StageHarness` never reports `NO_LIVE_HOLDER`, on which a real worker restarts the attempt, so it cannot end a copy of a block that has lost both holders. |
| `WriteRetryScenarioTest` ignores the dataset's blocks | The grid copies them on purpose. The job's own blocks are checked as before. |
| `refusesAJobThatCannotFitWithTheNumbers` has 10,000 bytes for 100, and `MemoryLimitTest` twice the k | With 100 bytes, the out-degree limit refuses first. The old k now fits. |
| Tests of a late deletion, and of an export before all workers have reported | Both behaviours were removed because they could lose an output. The faults remain, and assert the new behaviour. |
| `PartitionerTest`, `PartitionLimitsTest`, `IdDictionaryTest` | `OrderingTest`, `TaskSizeTest`, `PiecesTest` and the restored tests have their limits. The import's limit on distinct ids is gone. |
| `InboxTest`, `VersionCodecTest`, `RoutesTest` | `ExactlyOnceTest`, `SectionCodecTest` and `OutboxTest` test their successors. Exchanged values no longer have a checksum of their own. |
| `GatheredSystemTest`, the shuffle's `ExchangeTest`, `CancellableReaderTest`, the tests of the mixing history | The mechanisms are gone. A task now closes its own reader, in a try-with-resources statement. |

## Changes after 6413e933

A model that wrote none of them read these in the same way. Every restored case passes.

| Test | Change | Verdict |
|---|---|---|
| `HandoverTest`: two `…TakesTwoThirdsOfBarrierTimeAtDefaultTolerance` cases | Deleted, because the partial job ends before its slowdown | Restored. They still compare the modes. |
| `TaskSizeTest.routesASortedInputWithoutMixingIt` | Its integer ids had become strings. | Restored, beside the strings |
| `ExportStageTest.everyDiskGetsTheCentroids…` | No case had the manifest of an earlier release, without `model_result_count`. | Restored |
| Two seeding tests of `KMeansTest` | Their count omitted the new round that fetches coordinates. | The limit of 8 covers all rounds again. Seeding takes 3 or 4 rounds instead of 2 or 3, by design, and both counts are asserted. |
| `RecomputeScenarioTest.aResultThatAClientMayHaveSeenIsNotRecomputed` | The client reads a block. | Accepted. The old case fails, because it asserted that a lease without a read prevents a recomputation. |
| `RecomputeScenarioTest.aRecomputedResultMeetsTheFirstBound…` | A real output directory | Accepted. The old case passes too. |
| `ConnectionTest` | A socket channel on the real event loop | Accepted. It fails without the limit on buffers, and with a queued task instead of the timer. |
| `UnevenImportTest` | Two tests of at most 8 units were deleted. | Accepted. Tests of 4 to 8 units on the same workloads now pass. |
| `SectionCodecTest`, `LargeIndexTest` | The relative error is 2^-26 instead of 2^-29, and the depth counts repeated targets. | Accepted. Both are the bounds of the new formats, and the certificate includes them. |

`ChurnSimulationTest` checks answers under churn, and hardly bounds the time. Its 40 jobs take 8 to 63 s against a limit of 480 s, and lose 2 to 16 workers. With a slowdown of 300 instead of 60, which also slows the disks, 14 of 20 jobs gave the right answer after 17 to 105 losses. The other six (PageRank seed 7, k-means seeds 2 to 5 and 8) were still running at the limit. With seed 8, the workers kept computing, but committed no round after 160 s. Its wait reason named a dead holder of the attachment, although two to five copies were alive. The cause is unknown, and `kMeansWithLongRoundsCompletes` is expected to fail.

`NettyNetworkTest.dropsMessagesForAnotherIncarnationAndReportsItsExit` was wrong, and its replacement in d3ea1ba1 is accepted: messages can use the receiver's new connection before the sender's own one opens and reports the exit, and the report (a hint) is withheld only while the sender's connection attempts fail. With two I/O threads under CPU load, the old test failed 369 of 2,104 runs and the new one 0 of 899, and its unchanged assertion still detects a duplicate report (238 of 267 runs without the check of `absentIncarnations`, including all 69 without I/O threads).

`GroupFaultTest.completesWhileBothHoldersOfAUnitArePaused` and `.completesWhileTheLinksBetweenTwoGroupsAreCut` were expected to fail, on a fake leader that reacts to neither a silent worker nor a report. Only a third holder or a second route inside the graph runtime could have passed there, and [the chosen design](network-cuts.md) handles both faults in the leader. `GroupFaultScenarioTest` has them under the same names with the real leader: nine workers, groups of three, a tolerance of 1e-10, the fault after two rounds, and 30 s. The graph and the task durations are those of the cluster simulator. A second reader (model) accepted the replacement.

## A job that ended before its faults

`SlotReplacementScenarioTest` slows k-means 300 times instead of 100. With [earlier steals](exact-round-slow-workers.md), the job was in round 9 of 11 when its first loss was declared,
and ended before the second fault had run its course. The faults and assertions are unchanged, and a model that did not make the change accepted it.

`DegradedWorkerTest` was expected to fail, on a fake leader, which cannot see a decision of the real one. `DegradedWorkerScenarioTest.aJobTakesLittleLongerThanWithoutTheWorker` replaces it on the whole simulated cluster, and a second reader (model) accepted it on the condition that the link stays as slow. It has the same pauses, the same 200,000 ns a byte, now in both directions, and the same limit of 1.5. Its reference is stricter, because that worker is down before the job starts, and it covers both runtimes and both imports. Its graph has 10,000 vertices instead of 2,000.

Two assertions named a mechanism that [was deleted](graph-loss-cost.md). Both tests keep their faults, and a second reader (model) accepted them. `GatheredSolveTest.checkpointsHaveSolvesWhileWorkerLeaves` requires no recovery after a notice, instead of one.
`RepeatedLossTest.convergesWhileEachWorkerIsReplacedAfter` limits the rounds, instead of requiring a checkpoint in a recovery.

The same reader accepted two more. The stored case of `RecomputeToleranceScenarioTest.aJobReturnsToTheImport…` asserts completion instead of a wait, since the dataset now keeps its partitions.
The expected failure of `MovedLinkScenarioTest` became a case of its parameterized test.
