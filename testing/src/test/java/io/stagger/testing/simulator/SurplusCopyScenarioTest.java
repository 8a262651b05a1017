package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.proto.JobState;
import io.stagger.simulation.SimulatedProcess;
import io.stagger.storage.local.BlockFormat;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.SurplusCopy;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies beyond two yield their space to a blocked job, and their deletion leaves two intact. */
class SurplusCopyScenarioTest extends ShortageScenario {
  private List<BlockId> datasetBlocks;

  @BeforeEach
  void importPoints() {
    startCluster(3, LARGE_MEMORY_BYTES);
    importDataset(kMeans.createSpec());
    datasetBlocks =
        BlockTable.listBlockIds(cluster.findLeader().getState().getDataset("stored").getManifest());
  }

  @Test
  void repairedCopiesYieldTheirSpaceToAnAcceptedJob() {
    createSurplusCopies();

    assertJobCompletes(blockAcceptedJob());
  }

  @Test
  void surplusCopiesYieldTheirSpaceToAnUpload() {
    createSurplusCopies();
    cluster.listWorkers().forEach(worker -> setFreeBytes(worker, 0));
    simulator.runFor(Duration.ofSeconds(5));

    assertJobCompletes(submitJob(attachCentroids(createStoredSpec(kMeans))));
  }

  @Test
  void aJobThatFitsWithoutSurplusCopiesIsAccepted() {
    createSurplusCopies();
    cluster.listWorkers().forEach(worker -> setFreeBytes(worker, 0));
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(awaitEnd(submitJob(createStoredSpec(kMeans))).getState())
        .isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void aBlockedJobCompletesOnceAWorkerReturnsWithAnEmptyDisk() {
    WorkerSlot worker = cluster.listWorkers().getLast();
    worker.losePower();
    simulator.runFor(Duration.ofSeconds(20));
    String jobId = blockAcceptedJob();

    worker.replaceDisk(new SimulatedDisk());
    worker.startIfStopped();

    assertJobCompletes(jobId);
  }

  @Test
  void anImportThatFitsWithoutSurplusCopiesCompletes() {
    createSurplusCopies();
    long datasetBytes = datasetBlocks.stream().mapToLong(getBlocks()::getLength).sum();
    // The import needs two copies, of which the surplus provides one.
    cluster.listWorkers().forEach(worker -> setFreeBytes(worker, datasetBytes * 6 / 10));
    simulator.runFor(Duration.ofSeconds(5));

    assertJobCompletes(submitJob(attachCentroids(kMeans.createSpec())));
  }

  @Test
  void copiesThatAreRetainedAfterARollbackAreNotFreeSpace() {
    createSurplusCopies();
    Backup backup = cluster.getConsensus().takeBackup();
    awaitEnd(submitJob(createStoredSpec(kMeans)));
    cluster.listNodes().forEach(NodeSlot::losePower);
    cluster.getConsensus().restoreBackup(backup);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(20));
    cluster.listWorkers().forEach(worker -> setFreeBytes(worker, 0));
    simulator.runFor(Duration.ofSeconds(5));

    var submission = cluster.findLeader().getService().submitJob(createStoredSpec(kMeans).build());
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(submission.exceptionNow()).hasMessageContaining("of disk with replicas");
  }

  @Test
  void aJobThatMapsNoDeletedCopyKeepsItsAttempt() {
    createSurplusCopies();
    setSlowdown(1000);
    // The job maps only its own dataset, which has no surplus copy.
    String jobId = submitJob(workload.createSpec().putParameters("rounds", "20"));
    runUntil(() ->
        getJob(jobId).getStagesCount() > 1
            && getJob(jobId).getAccepted()
            && getLastStage(jobId).isRunning());

    assertSurplusDeletionKeepsAttempt(jobId, /* stageIndex= */ 1);
  }

  @Test
  void aJobOnTheDatasetWithTheSurplusCopiesKeepsItsAttempt() {
    client.call(service -> service.deleteDataset("stored", 0).thenApply(_ -> "stored"));
    importDataset(workload.createSpec());
    datasetBlocks =
        BlockTable.listBlockIds(cluster.findLeader().getState().getDataset("stored").getManifest());
    createSurplusCopies();
    setSlowdown(1000);
    String jobId = submitJob(createStoredSpec(workload).putParameters("rounds", "20"));
    runUntil(() -> getLastStage(jobId).isRunning());

    assertSurplusDeletionKeepsAttempt(jobId, /* stageIndex= */ 0);
  }

  private void assertSurplusDeletionKeepsAttempt(String jobId, int stageIndex) {
    cluster.listWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(0));
    setSlowdown(1);

    simulator.runFor(Duration.ofSeconds(100));
    assertThat(datasetBlocks).allMatch(block -> countFiles(block) == 2);
    cluster.listWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(LARGE_DISK_BYTES));

    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(getJob(jobId).getStages(stageIndex).getAttemptCount()).isOne();
  }

  @Test
  void blocksMoveUntilTheDisksAreEvenIfTheEmptyOneIsSmall() {
    WorkerSlot worker = cluster.listWorkers().getLast();
    worker.losePower();
    simulator.runFor(Duration.ofSeconds(20));
    String jobId = blockAcceptedJob();
    simulator.addInvariant(
        () -> assertThat(datasetBlocks).allMatch(block -> countFiles(block) >= 2));

    worker.replaceDisk(new SimulatedDisk());
    setFreeBytes(worker, datasetBlocks.stream().mapToLong(getBlocks()::getLength).sum());
    worker.startIfStopped();

    assertJobCompletes(jobId);
  }

  @Test
  void noBlockMovesFromADiskThatCannotLeaveItsReserve() {
    WorkerSlot target = cluster.listWorkers().getLast();
    target.losePower();
    simulator.runFor(Duration.ofSeconds(20));
    String jobId = blockAcceptedJob();
    long datasetBytes = datasetBlocks.stream().mapToLong(getBlocks()::getLength).sum();
    WorkerSlot unrecoverableWorker = cluster.listWorkers().getFirst();
    unrecoverableWorker.getDisk().setReservedBytes(100 * datasetBytes);

    target.replaceDisk(new SimulatedDisk());
    setFreeBytes(target, datasetBytes);
    target.startIfStopped();

    assertJobCompletes(jobId);
  }

  @Test
  void movesFromADiskThatCanBarelyLeaveItsReserveDoNotFillTheTarget() {
    assertJobCompletesAfterMoves(/* targetPercent= */ 90);
  }

  @Test
  void movesFromSuchADiskLeaveRoomOnATargetOfTheDatasetsSize() {
    assertJobCompletesAfterMoves(/* targetPercent= */ 100);
  }

  /** The target's free space is {@code targetPercent} of the dataset's size. */
  private void assertJobCompletesAfterMoves(int targetPercent) {
    WorkerSlot target = cluster.listWorkers().getLast();
    target.losePower();
    simulator.runFor(Duration.ofSeconds(20));
    String jobId = blockAcceptedJob();
    long datasetBytes = datasetBlocks.stream().mapToLong(getBlocks()::getLength).sum();
    cluster.listWorkers().getFirst().getDisk().setReservedBytes(datasetBytes * 95 / 100);

    target.replaceDisk(new SimulatedDisk());
    setFreeBytes(target, datasetBytes * targetPercent / 100);
    target.startIfStopped();
    simulator.runFor(Duration.ofSeconds(60));
    cluster.listWorkers().get(1).getDisk().setCapacityBytes(LARGE_DISK_BYTES);

    assertJobCompletes(jobId);
  }

  @Test
  void thirdCopiesOfResultsYieldTheirSpaceToAnAcceptedJob() {
    for (int index = 0; index < 8; index++) {
      awaitEnd(submitJob(createStoredSpec(kMeans)));
    }
    simulator.runFor(Duration.ofSeconds(40));

    assertJobCompletes(blockAcceptedJob());
  }

  @Test
  void aJobCompletesIfAllNodesLosePowerDuringADeletion() {
    createSurplusCopies();
    String jobId = blockAcceptedJob();
    runUntil(() ->
        datasetBlocks.stream().anyMatch(block -> getBlocks().countSchedulableCopies(block) == 2));

    cluster.listNodes().forEach(NodeSlot::losePower);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);

    assertJobCompletes(jobId);
  }

  @Test
  void aJobIsSuspendedIfDeletedCopiesKeepTheirSpace() {
    createSurplusCopies();
    String jobId = blockAcceptedJob();
    // As with mapped files, no deletion frees space while the attempt runs.
    cluster.listWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(0));

    runUntil(() -> !getLastStage(jobId).isRunning());
    cluster.listWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(LARGE_DISK_BYTES));

    assertJobCompletes(jobId);
  }

  @Test
  void conflictingRequestsLeaveTwoCopies() {
    createSurplusCopies();
    cluster.getNetwork().setDelay(Duration.ofMillis(1), Duration.ofMillis(200));
    cluster.getNetwork().setDuplicationProbability(0.5);

    requestDeletions(cluster.listWorkers());

    for (int step = 0; step < 2_000; step++) {
      simulator.runFor(Duration.ofMillis(1));
      assertThat(datasetBlocks).allMatch(block -> countFiles(block) >= 2);
    }
  }

  @Test
  void aCopyStaysIfARemainingOneIsSilentlyDamaged() {
    createSurplusCopies();
    WorkerSlot deletingWorker = cluster.listWorkers().getFirst();
    WorkerSlot damagedWorker = cluster.listWorkers().getLast();
    BlockId block = datasetBlocks.getFirst();
    List<String> expectedFiles = listFiles(deletingWorker, block);
    damagedWorker.getDisk().corruptFile(listFiles(damagedWorker, block).getFirst(), 0);

    requestDeletions(List.of(deletingWorker));
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(listFiles(deletingWorker, block)).isEqualTo(expectedFiles);
    assertThat(listFiles(deletingWorker, datasetBlocks.getLast())).isEmpty();
  }

  @Test
  void aRestoredJobWaitsForAHolderThatTheBackupDoesNotName() {
    String jobId = startSlowJob();
    restoreWithoutNewHolder(datasetBlocks.getFirst());

    cluster.listNodes().forEach(NodeSlot::startIfStopped);

    assertThat(datasetBlocks).allMatch(datasetBlock -> countFiles(datasetBlock) >= 1);
    assertThat(awaitEnd(jobId).getFailure().getMessage()).isEmpty();
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void aRestoredJobWaitsForAHolderIfAllReturnedWorkersHaveEmptyDisks() {
    assertJobOutlastsEmptyDisks(cluster.getConsensus()::declareRestore);
  }

  @Test
  void aJobWaitsForAHolderAfterAnUndeclaredRestoreIfAllReturnedWorkersHaveEmptyDisks() {
    assertJobOutlastsEmptyDisks(cluster.getConsensus()::restoreBackup);
  }

  private void assertJobOutlastsEmptyDisks(Consumer<Backup> restore) {
    // With an attachment on the absent worker, the job would wait for that block first.
    String jobId = startSlowJob(createStoredSpec(kMeans));
    restoreWithoutNewHolder(datasetBlocks.getFirst(), 2, restore);

    cluster.listNodes().forEach(NodeSlot::startIfStopped);

    assertThat(awaitEnd(jobId).getFailure().getMessage()).isEmpty();
  }

  @Test
  void aDatasetSurvivesARestoreWhoseFirstWorkersHaveEmptyDisks() {
    startSlowJob(createStoredSpec(kMeans));
    restoreWithoutNewHolder(datasetBlocks.getFirst(), 2, cluster.getConsensus()::restoreBackup);

    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(20));

    assertJobCompletes(submitJob(attachCentroids(createStoredSpec(kMeans))));
  }

  @Test
  void aRestoredJobFailsOnceTheLastUnreportedWorkerIsRemoved() {
    String jobId = startSlowJob();
    String nodeId = restoreWithoutNewHolder(datasetBlocks.getFirst());
    cluster.listCoordinators().forEach(NodeSlot::losePower);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(getJob(jobId).getWaitReason()).contains(nodeId);

    client.call(service -> service.removeWorker(nodeId).thenApply(_ -> nodeId));

    assertThat(awaitEnd(jobId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_DATA_LOST);
  }

  @Test
  void aRestoredDatasetIsNotLostBeforeAllWorkersHaveReported() {
    restoreWithoutNewHolder(datasetBlocks.getFirst());
    startNodesLater();

    assertThat(awaitEnd(submitJob(createStoredSpec(kMeans))).getState())
        .isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void aRestoredResultIsNotLostBeforeAllWorkersHaveReported() {
    String jobId = awaitEnd(submitJob(attachCentroids(createStoredSpec(kMeans)))).getId();
    Manifest result = cluster.findLeader().getState().getJobs().getJob(jobId).getLastRound();
    datasetBlocks =
        result.getEntriesList().stream()
            .filter(BlockTable::isResultEntry)
            .map(entry -> entry.getBlock().getId())
            .toList();
    restoreWithoutNewHolder(datasetBlocks.getFirst());
    startNodesLater();

    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void aRestoredJobWaitsForAHolderThatJoinedAfterTheBackup() {
    String jobId = restoreWithoutAddedHolder();

    cluster.listNodes().forEach(NodeSlot::startIfStopped);

    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void aRestoredJobFailsIfAHolderThatJoinedAfterTheBackupIsRemoved() {
    String jobId = restoreWithoutAddedHolder();
    assertThat(getJob(jobId).getWaitReason()).contains("host-2");

    client.call(service -> service.removeWorker("host-2").thenApply(_ -> "host-2"));

    assertThat(awaitEnd(jobId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_DATA_LOST);
  }

  @Test
  void aRestoredJobWaitsForAnAddedHolderThatStartsLate() {
    String jobId = restoreWithoutAddedHolder();
    simulator.runFor(Duration.ofMinutes(2));

    cluster.listNodes().forEach(NodeSlot::startIfStopped);

    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  /** Returns the id of an accepted job of the backup. */
  private String restoreWithoutAddedHolder() {
    WorkerSlot addedWorker = cluster.listWorkers().getLast();
    addedWorker.losePower();
    simulator.runFor(Duration.ofSeconds(20));
    client.call(service -> service.removeWorker("worker-2").thenApply(_ -> "worker-2"));
    addedWorker.replaceDisk(new SimulatedDisk());
    String jobId = startSlowJob();
    restoreWithoutNewHolder(datasetBlocks.getFirst());
    return jobId;
  }

  private String startSlowJob() {
    return startSlowJob(attachCentroids(createStoredSpec(kMeans)));
  }

  private String startSlowJob(JobSpec.Builder spec) {
    setSlowdown(1000);
    String jobId = submitJob(spec);
    runUntil(() -> getLastStage(jobId).isRunning() && getLastStage(jobId).job().getAccepted());
    return jobId;
  }

  private void startNodesLater() {
    simulator.schedule(
        Duration.ofSeconds(10), () -> cluster.listNodes().forEach(NodeSlot::startIfStopped));
  }

  /**
   * Takes a backup, moves {@code block} and loses the disk of its remaining original holder. Then
   * restores the backup without the new holder, and returns that worker's node id.
   */
  private String restoreWithoutNewHolder(BlockId block) {
    return restoreWithoutNewHolder(block, 1, cluster.getConsensus()::restoreBackup);
  }

  private String restoreWithoutNewHolder(
      BlockId block, int emptyDiskCount, Consumer<Backup> restore) {
    List<WorkerSlot> originalHolders =
        cluster.listWorkers().stream().filter(slot -> !listFiles(slot, block).isEmpty()).toList();
    assertThat(originalHolders).hasSize(2);
    deleteInput(kMeans);
    Backup backup = cluster.getConsensus().takeBackup();
    setSlowdown(1);
    cluster.listWorkers().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
    createSurplusCopies();
    // Repair would restore the third copy of a result.
    originalHolders.getLast().getDisk().setCapacityBytes(0);
    requestDeletions(List.of(originalHolders.getLast()));
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listFiles(originalHolders.getLast(), block)).isEmpty();
    String newHolderId =
        getBlocks().listLiveHolders(block).stream()
            .filter(holder ->
                originalHolders.stream().noneMatch(slot -> slot.getHost().equals(holder.getHost())))
            .findAny()
            .orElseThrow()
            .getNodeId();

    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    originalHolders.getLast().getDisk().setCapacityBytes(LARGE_DISK_BYTES);
    originalHolders
        .subList(0, emptyDiskCount)
        .forEach(holder -> holder.replaceDisk(new SimulatedDisk()));
    restore.accept(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    originalHolders.forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(20));
    return newHolderId;
  }

  private void createSurplusCopies() {
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.losePower();
      simulator.runFor(Duration.ofSeconds(20));
      worker.startIfStopped();
      simulator.runFor(Duration.ofSeconds(5));
    }
    assertThat(datasetBlocks).allMatch(block -> countFiles(block) == 3);
  }

  private String blockAcceptedJob() {
    JobSpec.Builder spec = attachCentroids(createStoredSpec(kMeans)).setDeadlineMillis(200_000);
    setSlowdown(1000);
    String jobId = submitJob(spec);
    runUntil(() -> getLastStage(jobId).isRunning());
    cluster.listWorkers().forEach(worker -> setFreeBytes(worker, 0));
    setSlowdown(1);
    return jobId;
  }

  /** Sends requests that no committed state supports, as deposed leaders could. */
  private void requestDeletions(List<WorkerSlot> workers) {
    Network endpoint =
        cluster
            .getNetwork()
            .attach(new SimulatedProcess(simulator), new Peer("deposed-leader", 1, 1));
    for (BlockId block : datasetBlocks) {
      List<WorkerInfo> holders = getBlocks().listLiveHolders(block);
      for (WorkerInfo holder : holders) {
        if (workers.stream().anyMatch(worker -> worker.getHost().equals(holder.getHost()))) {
          SurplusCopy.Builder surplus =
              SurplusCopy.newBuilder().setBlock(getBlocks().describeBlock(block));
          holders.stream()
              .filter(other -> !other.equals(holder))
              .forEach(surplus::addRemainingHolders);
          endpoint.send(
              Peer.of(holder),
              Service.CONTROL,
              LeaderMessage.newBuilder().setSurplusCopy(surplus).build().toByteArray());
        }
      }
    }
  }

  private void assertJobCompletes(String jobId) {
    assertThat(awaitEnd(jobId).getFailure().getMessage()).isEmpty();
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    kMeans.checkFinalResult(client.readRound(jobId, false));
    assertThat(getBlocks().listBlocks()).allMatch(block -> countFiles(block) >= 2);
  }

  private BlockTable getBlocks() {
    return cluster.findLeader().getState().getBlocks();
  }

  private long countFiles(BlockId block) {
    return cluster.listWorkers().stream()
        .filter(worker -> !listFiles(worker, block).isEmpty())
        .count();
  }

  private static List<String> listFiles(WorkerSlot worker, BlockId block) {
    String prefix = BlockFormat.formatId(block) + ".";
    return worker.getDisk().listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }
}
