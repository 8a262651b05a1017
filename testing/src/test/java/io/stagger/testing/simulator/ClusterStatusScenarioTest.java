package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterStatusScenarioTest extends CoordinatorScenario {
  @Test
  void aWorkerThatIsDownAfterAnElectionHoldsNoCopy() {
    startCluster(2, 1L << 32);
    importDataset(workload.createSpec());
    var leader = cluster.findLeader();
    leader.losePower();
    cluster.listWorkers().getLast().getProcess().pause();
    leader.startIfStopped();
    simulator.runFor(Duration.ofSeconds(4));

    ClusterView view = client.call(ClusterService::getCluster);

    assertThat(cluster.findLeader().getState().getWorkers().listSchedulable()).hasSize(2);
    assertThat(view.getWorkers(1).getState()).isEqualTo(WorkerState.WORKER_STATE_DOWN);
    assertThat(view.getUnderReplicatedBlockCount()).isPositive().isEqualTo(view.getBlockCount());
  }

  /** A deletion releases the blocks as an expiry does, which would take 21 more jobs. */
  @Test
  void aResultThatWasReleasedAfterTheBackupIsLostUntilItsJobIsDeleted() {
    startCluster(2, 1L << 32);
    String jobId = awaitEnd(submitJob(workload.createSpec())).getId();
    Backup backup = cluster.getConsensus().takeBackup();
    client.call(service -> service.deleteJob(jobId).thenApply(_ -> jobId));
    simulator.runFor(Duration.ofSeconds(60));

    restoreBackup(backup, cluster.listNodes());

    assertThatThrownBy(() -> client.readRound(jobId, false)).hasMessageContaining("is lost");
    assertThat(client.call(ClusterService::getCluster).getUnavailableBlockCount()).isPositive();
    client.call(service -> service.deleteJob(jobId).thenApply(_ -> jobId));
    // The lease of the failed read expires.
    simulator.runFor(Duration.ofMinutes(11));
    assertThat(client.call(ClusterService::getCluster).getUnavailableBlockCount()).isZero();
  }

  @Test
  void aResultWhoseDisksWereLostAfterTheBackupIsUnavailable() {
    startCluster(2, 1L << 32);
    awaitEnd(submitJob(workload.createSpec()));
    Backup backup = cluster.getConsensus().takeBackup();
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
    }
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));

    restoreBackup(backup, cluster.listNodes());

    ClusterView view = client.call(ClusterService::getCluster);
    assertThat(view.getUnavailableBlockCount()).isPositive().isEqualTo(view.getBlockCount());
  }

  /** A repeated command computes the result again after DATA_LOST, but waits after UNAVAILABLE. */
  @Test
  void aReleasedResultIsLostOnceTheLastUnreportedWorkerIsRemoved() {
    startCluster(3, 1L << 32);
    WorkerSlot deadWorker = cluster.listWorkers().getLast();
    deadWorker.losePower();
    simulator.runFor(Duration.ofSeconds(20));
    String jobId = awaitEnd(submitJob(workload.createSpec())).getId();
    Backup backup = cluster.getConsensus().takeBackup();
    client.call(service -> service.deleteJob(jobId).thenApply(_ -> jobId));
    simulator.runFor(Duration.ofSeconds(60));

    restoreBackup(
        backup, cluster.listNodes().stream().filter(node -> !node.equals(deadWorker)).toList());
    long leaseId = client.call(service -> service.openResult(jobId, false)).getLeaseId();
    var read = cluster.findLeader().getService().readResultBlock(leaseId, 0);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(read.exceptionNow())
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining("worker-2");

    client.call(service -> service.removeWorker("worker-2").thenApply(_ -> "worker-2"));

    assertThatThrownBy(() -> client.readRound(jobId, false)).hasMessageContaining("is lost");
  }

  @Test
  void aReadOfAMovedResultWaitsForMachinesThatJoinedAfterTheBackup() {
    assertMovedResultIsRead(/* hasNewHoldersInBackup= */ false);
  }

  @Test
  void aReadOfAMovedResultWaitsForMembersOfTheBackup() {
    assertMovedResultIsRead(/* hasNewHoldersInBackup= */ true);
  }

  private void assertMovedResultIsRead(boolean hasNewHoldersInBackup) {
    createCluster(4, 4, 1L << 32);
    List<WorkerSlot> originalWorkers = cluster.listWorkers().subList(0, 2);
    List<NodeSlot> originalNodes =
        Stream.<NodeSlot>concat(cluster.listCoordinators().stream(), originalWorkers.stream())
            .toList();
    originalNodes.forEach(NodeSlot::startIfStopped);
    String jobId = awaitEnd(submitJob(workload.createSpec())).getId();
    Backup earlyBackup = cluster.getConsensus().takeBackup();
    // A full disk gets no third copy, which the backup would name.
    cluster
        .listWorkers()
        .subList(2, 4)
        .forEach(worker -> worker.getDisk().setCapacityBytes(1 << 12));
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
    Backup backup = hasNewHoldersInBackup ? cluster.getConsensus().takeBackup() : earlyBackup;
    cluster.listWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(1L << 40));
    for (String nodeId : List.of("worker-0", "worker-1")) {
      client.call(service -> service.drainWorker(nodeId).thenApply(_ -> nodeId));
    }
    simulator.runFor(Duration.ofSeconds(60));
    for (WorkerSlot worker : originalWorkers) {
      SimulatedDisk disk = worker.getDisk();
      disk.listFiles().stream().filter(name -> name.endsWith(".block")).forEach(disk::loseFile);
      disk.syncDirectory();
    }

    restoreBackup(backup, originalNodes);
    simulator.schedule(
        Duration.ofSeconds(10), () -> cluster.listNodes().forEach(NodeSlot::startIfStopped));

    workload.checkFinalResult(client.readRound(jobId, false));
  }

  private void restoreBackup(Backup backup, List<NodeSlot> startedNodes) {
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    startedNodes.forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(20));
  }

  @Test
  void listingsDoNotEvictTheRecordOfAListedJob() {
    startCluster(2, 1L << 32);
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(1000));
    String jobId = submitJob(workload.createSpec().setIdempotencyKey("listed"));
    client.call(service -> service.cancelJob(jobId));

    for (int index = 0; index < 1_001; index++) {
      String listingId = submitJob(workload.createSpec().clearAlgorithm().setListingOnly(true));
      client.call(service -> service.cancelJob(listingId));
    }

    assertThat(submitJob(workload.createSpec().setIdempotencyKey("listed"))).isEqualTo(jobId);
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_CANCELLED);
    assertThat(cluster.findLeader().getState().getJobs().listJobs()).hasSize(1_001);
  }
}
