# Contradictions between the documents

A reader (model) who had not written the code listed the promises of a15f75d7. It found 17 contradictions, and promises that had vanished without an upgrade step.
Most had one of two causes: an exception was added to one page only, or an edit for brevity removed a promise that the code still kept.
Each verdict comes from the code and the named test. Tests marked (new) passed at once, since they cover existing behaviour.

| Subject | What the product does | Verdict | Test |
|---|---|---|---|
| **Contradictions** | | | |
| Copies of a result | Two at completion, and a third in the background | The README now says so. | `CoordinatorScenarioTest.aResultGetsAThirdCopyAndDeletionFreesEveryDisk` |
| Earlier files after `--overwrite` | A machine that is down keeps a lower generation, which is no part of the output. It deletes that on its return, unless a user has changed it. | Nothing can delete files on a machine that is down. Guarantees names the case; 83cadd4 and 0.2.0 have the steps. | `ReplacedGenerationScenarioTest`, `OutputDeletionScenarioTest.aReturningWorkerKeepsWhatWasMovedAwayAndBack` |
| A failed export to S3 | An error restores the earlier output. A kill, or a server that keeps failing, leaves no `job.json`. | S3 has no atomic exchange. The client's page names the exception. | `S3PublicationTest.anErrorAtAnyRequestLeavesTheOldOrTheNewOutput`, `aReaderRecoversAWholeOutputAfterAKillAtAnyRequestOfAnOverwrite` |
| An accepted job without enough memory | A built-in job waits. One from a jar fails, unless the cluster has lost memory. | Kept, since a jar that leaks would wait for ever. Guarantees names it. | `OutOfMemoryScenarioTest.anAcceptedJobFromAJarFailsOnAClusterThatHasLostNoMemory` (new) |
| Completion without every shard | Evidence cannot show the stale shard of a producer that did not run. | Guarantees links to the limits of the evidence. | `ShardEvidenceScenarioTest.findsTheEarlierShardOfAProducerThatDidNotRun`, expected to fail |
| Cancellation without a request | Only of a recomputation that the cluster has started | The promise holds for every submitted job, and says so. | `RecomputeScenarioTest.holdersThatReturnEndTheRecomputation` |
| A failed export whose output exists after a restore | A recorded export now completes. | The stronger statement is kept, by a fix of the exports. | `OverlappingExportScenarioTest.aRecordedExportCompletesAfterADeclaredRestore` |
| Reading the input again | Not for uploads, attachments, or results that were read | The README and Guarantees name the exceptions. | `RecomputeScenarioTest.aResultThatAClientMayHaveSeenIsNotRecomputed`, `RecomputeSafetyScenarioTest.theResultOfAnUploadIsNotRecomputedFromTheWorkersFiles` |
| Work that a failure repeats | That since the last commit, unless both of its copies are gone | The tutorial promises it for one failure. | `RecomputeScenarioTest.pageRankImportsItsGraphAgain` |
| Three or five coordinators | Both work. Three have no leader if one restarts while another is down. | Every page recommends five. The chart's default stays, since it must match `cluster init`. | `VoteGuardTest` |
| The cost of hashed ids | 4.5 times the import, and 3.1 times the command | Sizing gives both figures. | A benchmark |
| The size of an object on S3 | Parts grow beyond 32 MiB. | The stronger statement holds; the stale limit is removed. | `S3MultipartUploadTest.copiesATerabyteInAtMostTenThousandOrderedParts` |
| Anonymous memory and `--worker-memory` | A small worker can exceed it. | Sizing names the size below which it does. | `LeastMemoryTest` |
| Added workers | A replacement takes a vacant slot. Others get work in a new attempt, from a checkpoint that keeps every round, once that repays its cost. | Operations promises the progress, and names the condition. | `GridScenarioTest.doubledWorkersGetTheirBlocksBeforeAHandoverThatKeepsEveryRound`, `aNewGridWaitsUntilItIsWorthTheCaches` |
| Moves in barrier mode | For workers that leave, join or are lost, but not for slow ones | The glossary was wrong. | `FaultCostTest.aNoticeCostsABarrierJobNoExchangeOfTotals` |
| Deletion of output directories | Only after `--overwrite` or `output delete` | Operations says that they never expire. | `OutputDeletionScenarioTest` |
| `acceptLostShards` | A submission refuses it. A listing takes it as the hosts not to wait for. | The upgrade step is limited to jobs. | `StaggerClientTest.listingHasTheOptionalHostsAndTheFileCount`, `FileCountOptionTest` |
| **Promises that had vanished** | | | |
| A token for every request | `/healthz` and `/readyz` need none. | Upgrade step | `ApiServerTest.aHealthCheckNeedsNoTokenAndHasNoBody` (new), `rejectsMissingAndWrongTokens` |
| 6 million out-edges with any ids | Long string ids lower the limit. | Upgrade step | `TaskSizeTest.refusesAnOutDegreeAboveTheLimit`, with integer ids only |
| A cancelled export on the workers restores the earlier output | Only before its record | Upgrade step | `OverlappingExportScenarioTest.anExportThatIsCancelledBeforeItsRecordChangesNoOutput`, `anExportThatIsCancelledAfterItsConfirmationLeavesTheNewOutput` |
| A mapper with a cache that repeats its sums fails | Holds | Restored | `IncrementalMapperTest.rejectsCachingMapperThatRepeatsItsSums` |
| A coordinator rejoins after any pause | Holds | Restored | `PeerRequestFilterTest.noPauseReachesTheThresholdThatClosesTheServer` (new) |
| A recovering coordinator logs every 10 s | Holds, by `MemberRecovery.WARNING_INTERVAL` | Restored | None |
| A replaced coordinator returns only after 3 s of its successor's silence | Holds | Restored | `RatisLogTest.replacedMachineDoesNotDisplaceItsRunningSuccessor`, with a shorter election timeout |
| The warm-up's jobs are private, and its files are deleted | The files [could stay](bugs/warm-up-fills-disk.md). | Fixed and restored | `WarmUpTest`, which runs without a real cluster, and `NodeRestartTest` |
| Only a down or drained worker is removable, and it stays excluded | Holds | Restored | `MembershipScenarioTest.workerThatStillComputesIsNotRemoved`, `removedWorkerStaysRemovedUntilItHasANewDisk` |
| The delimiters, and a byte order mark | Hold | Restored | `InputSchemaTest`, `TextEdgeReaderTest` |
| Parquet decimals; a null is a bad row | Hold | Restored | `ParquetCompatibilityTest.readsIdsOfEveryExactType`, `namesTheRowOfANullOrARaggedList` |
| Lines count from 1, and rows from 0 | Holds | Restored | The last, and `TextEdgeReaderTest.namesTheLineOfAMalformedRow` |
| An omitted vertex is named | Holds | Restored | `UndefinedValuesTest.omittedVertexWithoutDefaultFailsJob` |
| The changes of `--night` | Hold | Restored | `GraphGeneratorTest.eachNightChangesTwoPercentOfTheLinksAndReplacesSomePages` |
| 1 s of retries if all connections are refused | Holds, as an eighth of the timeout | Restored | `StaggerClientTest.retriesEndBeforeTheLeaderTimeoutIfEveryCoordinatorRefusesConnections` (new) |
| A straggler is listed from 4% and 0.3 s | Holds | Restored | `JobActivityTest.listsASlowWorkerOnlyWhileItHasMissedFourPercentOfTheJob` (new), for the share |
