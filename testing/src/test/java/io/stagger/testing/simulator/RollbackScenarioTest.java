package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All coordinators are restored from a backup, while the workers keep their disks. */
class RollbackScenarioTest extends CoordinatorScenario {
  private static final Duration COLLECTION_TIME = Duration.ofSeconds(40);

  @BeforeEach
  void startWorkers() {
    startCluster(3, 1L << 32);
  }

  @Test
  void emptyMetadataDeletesNoBlock() {
    String jobId = completeJob();
    Backup latest = cluster.getConsensus().takeBackup();
    List<String> blockFiles = listBlockFiles();

    restoreCluster(new Backup(List.of(), 0));
    simulator.runFor(COLLECTION_TIME);
    assertThat(listBlockFiles()).containsAll(blockFiles);
    restoreCluster(latest);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void blocksSurviveADeletionInTheWrongBackup() {
    String firstJobId = completeJob();
    Backup wrong = cluster.getConsensus().takeBackup();
    String secondJobId = completeJob();
    Backup latest = cluster.getConsensus().takeBackup();

    restoreCluster(wrong);
    client.call(service -> service.deleteJob(firstJobId));
    completeJob();
    simulator.runFor(COLLECTION_TIME);
    // The retention outlives the process that detected the rollback.
    restoreCluster(cluster.getConsensus().takeBackup());
    simulator.runFor(COLLECTION_TIME);
    restoreCluster(latest);

    assertCompletesCorrectly(firstJobId);
    assertCompletesCorrectly(secondJobId);
  }

  /** The lost entries allocate no scope, so the blocks alone do not reveal the rollback. */
  @Test
  void aResultSurvivesABackupFromTheMiddleOfItsLastStage() {
    String jobId = completeJob();
    Backup latest = cluster.getConsensus().takeBackup();
    int startIndex = latest.entries().size() - 1;
    while (!LogInvariants.parseEntry(latest.entries().get(startIndex)).hasStartAttempt()) {
      startIndex--;
    }

    restoreCluster(new Backup(latest.entries().subList(0, startIndex + 1), latest.term()));
    simulator.runFor(COLLECTION_TIME);
    restoreCluster(latest);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aRestoreFailsAnUnacceptedJobThatARestartResumes() {
    String jobId = submitJob(workload.createSpec());
    Backup backup = cluster.getConsensus().takeBackup();
    restoreCluster(backup);
    assertCompletesCorrectly(jobId);
    simulator.runFor(Duration.ofSeconds(5));

    restoreCluster(backup);

    assertThat(awaitEnd(jobId).getFailure().getMessage()).contains("rolled back");
  }

  @Test
  void idsIncreaseAcrossARollback() {
    completeJob();
    Backup backup = cluster.getConsensus().takeBackup();
    String lostJobId = completeJob();
    long lostNextScope = cluster.findLeader().getState().getNextScope();

    restoreCluster(backup);

    assertThat(completeJob()).isNotEqualTo(lostJobId);
    assertThat(cluster.findLeader().getState().getBlocks().listBlocks())
        .anyMatch(block -> block.getScope() >= lostNextScope);
  }

  @Test
  void idsIncreaseAcrossARollbackAfterAForwardClockStep() {
    restartCoordinators(Duration.ofHours(1));
    completeJob();
    Backup backup = cluster.getConsensus().takeBackup();
    restartCoordinators(Duration.ofHours(2));
    completeJob();
    long lostNextScope = cluster.findLeader().getState().getNextScope();

    restoreCluster(backup);

    assertThat(cluster.findLeader().getState().getNextScope()).isGreaterThan(lostNextScope);
  }

  private void restartCoordinators(Duration clockOffset) {
    for (var coordinator : cluster.listCoordinators()) {
      coordinator.losePower();
      coordinator.startIfStopped();
      coordinator.getProcess().setClockOffset(clockOffset);
    }
    simulator.runFor(Duration.ofSeconds(8));
  }

  @Test
  void runningWorkersExitAndThenJoinTheRestoredCoordinators() {
    String jobId = completeJob();
    Backup backup = cluster.getConsensus().takeBackup();
    completeJob();

    restoreNodes(backup, node -> !(node instanceof WorkerSlot));
    assertThat(cluster.listWorkers()).noneMatch(worker -> worker.getProcess().isAlive());
    cluster.listNodes().forEach(NodeSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
    completeJob();
  }

  @Test
  void runningWorkersExitIfOnlyTheTermWentBack() {
    Backup backup = cluster.getConsensus().takeBackup();
    restoreNodes(new Backup(backup.entries(), 10), node -> !(node instanceof WorkerSlot));
    assertThat(cluster.listWorkers()).allMatch(worker -> worker.getProcess().isAlive());

    restoreNodes(backup, node -> !(node instanceof WorkerSlot));

    assertThat(cluster.listWorkers()).noneMatch(worker -> worker.getProcess().isAlive());
  }

  @Test
  void deletingTheRetentionFileFreesTheBlocks() {
    Backup backup = cluster.getConsensus().takeBackup();
    completeJob();
    restoreCluster(backup);
    assertThat(client.call(ClusterService::listJobs)).extracting(JobView::getId).isEmpty();

    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.getDisk().listFiles().stream()
          .filter(name -> name.startsWith("retained-before-"))
          .forEach(worker.getDisk()::loseFile);
      worker.getDisk().syncDirectory();
    }
    restoreCluster(cluster.getConsensus().takeBackup());
    simulator.runFor(COLLECTION_TIME);

    assertThat(listBlockFiles()).isEmpty();
  }

  private List<String> listBlockFiles() {
    return cluster.listWorkers().stream()
        .flatMap(worker -> worker.getDisk().listFiles().stream())
        .filter(name -> name.endsWith(".block"))
        .toList();
  }

  private String completeJob() {
    String jobId = submitJob(workload.createSpec());
    assertCompletesCorrectly(jobId);
    simulator.runFor(Duration.ofSeconds(5));
    return jobId;
  }

  private void restoreCluster(Backup backup) {
    restoreNodes(backup, _ -> true);
  }

  private void restoreNodes(Backup backup, Predicate<NodeSlot> isRestarted) {
    cluster.listNodes().stream().filter(isRestarted).forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(8));
  }
}
