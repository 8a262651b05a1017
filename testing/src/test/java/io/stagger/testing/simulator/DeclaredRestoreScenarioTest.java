package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The entry of a declared restore, and the workers and hosts for which it waits. */
class DeclaredRestoreScenarioTest extends RestoreScenario {
  @Test
  void aQueuedJobFailsBeforeWorkersThatMissedTheLostHistoryCanRunIt() {
    startCluster(4, 1L << 32);
    String jobId = submitJob(workload.createSpec());
    cluster.listWorkers().forEach(NodeSlot::losePower);
    Backup backup = cluster.getConsensus().takeBackup();
    startWorkers(2, 3);
    assertCompletesCorrectly(jobId);

    declareRestore(backup, 0, 1);

    assertThat(awaitEnd(jobId).getFailure().getMessage()).contains("submit it again");
  }

  @Test
  void oneEntryComesFirstAndCoversLaterElectionsAndWorkers() {
    startCluster(4, 1L << 32);
    Backup backup = cluster.getConsensus().takeBackup();
    completeJob();
    declareRestore(backup, 0, 1);
    cluster.listCoordinators().forEach(NodeSlot::losePower);
    startWorkers(2);
    assertThat(listUnreportedNames()).containsExactly("worker-3");

    startWorkers(3);

    List<LogEntry> entries =
        cluster.getConsensus().takeBackup().entries().stream()
            .skip(backup.entries().size())
            .map(LogInvariants::parseEntry)
            .toList();
    assertThat(entries).filteredOn(LogEntry::hasRecordRestore).containsExactly(entries.getFirst());
    assertThat(listUnreportedNames()).isEmpty();
    completeJob();
  }

  @Test
  void anUndeclaredRestoreAfterADeclaredOneIsRecordedToo() {
    startCluster(3, 1L << 32);
    declareRestore(cluster.getConsensus().takeBackup(), 0, 1, 2);
    Backup backup = cluster.getConsensus().takeBackup();
    completeJob();
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));

    cluster.getConsensus().restoreBackup(backup);
    startWorkers(0, 1);

    assertThat(listUnreportedNames()).containsExactly("worker-2");
  }

  @Test
  void workersThatKeptRunningAndMissedNothingRegisterAgain() {
    startCluster(3, 1L << 32);
    String jobId = completeJob();
    cluster.listCoordinators().forEach(NodeSlot::losePower);

    cluster.getConsensus().declareRestore(cluster.getConsensus().takeBackup());
    startWorkers();

    assertThat(listUnreportedNames()).isEmpty();
    assertCompletesCorrectly(jobId);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theWaitForAWorkerThatTheBackupLacksEndsWithTheRemovalOfItsHost(int hostCount) {
    createCluster(3, hostCount, 1L << 32);
    String host = cluster.listWorkers().getLast().getHost();
    startWorkers(0, 1);
    Backup backup = cluster.getConsensus().takeBackup();
    startWorkers(2);
    completeJob();
    declareRestore(backup, 0, 1);
    simulator.runFor(Duration.ofMinutes(3));
    assertThat(listUnreportedNames()).containsExactly(host);

    removeWorker(host);
    removeWorker(host);
    restartWithWorkers(0, 1);

    assertThat(listUnreportedNames()).isEmpty();
    assertThat(client.call(ClusterService::getCluster).getWorkersList()).hasSize(2);
    assertRequestFails(service -> service.removeWorker("host-9"), "does not exist");
  }

  @Test
  void aWorkerThatWasAddedToTheOnlyRunningHostIsAwaited() {
    createCluster(3, 2, 1L << 32);
    startWorkers(0, 1);
    Backup backup = cluster.getConsensus().takeBackup();
    startWorkers(2);

    declareRestore(backup, 0);
    assertThat(listUnreportedNames()).containsExactly("worker-1", "host-0");

    startWorkers(2);
    assertThat(listUnreportedNames()).containsExactly("worker-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatRestartsBeforeItRegistersStillReportsItsKnownHosts(boolean isDeclared) {
    createCluster(2, 2, 1L << 32);
    startWorkers(0);
    Backup backup = cluster.getConsensus().takeBackup();
    startWorkers(1);
    completeJob();
    if (isDeclared) {
      declareRestore(backup);
    } else {
      cluster.listNodes().forEach(NodeSlot::losePower);
      simulator.runFor(Duration.ofSeconds(2));
      cluster.getConsensus().restoreBackup(backup);
      startWorkers();
    }
    WorkerSlot worker = cluster.listWorkers().getFirst();
    worker.startIfStopped();
    simulator.runUntil(() -> !listRetentionFiles(worker).isEmpty(), Duration.ofSeconds(10));
    // The worker stores its new position, but its registration never arrives.
    cluster.listCoordinators().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(1));

    restartWithWorkers(0);

    assertThat(listUnreportedNames()).containsExactly("host-1");
  }

  @Test
  void aDiskThatWasReplacedBeforeTheBackupIsNotAwaited() {
    startCluster(3, 1L << 32);
    completeJob();
    cluster.listWorkers().getLast().losePower();
    cluster.listWorkers().getLast().replaceDisk(new SimulatedDisk());
    startWorkers(2);
    Backup backup = cluster.getConsensus().takeBackup();
    completeJob();

    declareRestore(backup, 0, 1, 2);

    assertThat(listUnreportedNames()).isEmpty();
  }

  @Test
  void aDrainIsRefusedUntilTheWorkerNoLongerRetainsBlocks() {
    startCluster(3, 1L << 32);
    Backup backup = cluster.getConsensus().takeBackup();
    completeJob();
    declareRestore(backup, 0, 1, 2);

    assertRequestFails(service -> service.drainWorker("worker-0"), "retains blocks");

    WorkerSlot worker = cluster.listWorkers().getFirst();
    listRetentionFiles(worker).forEach(worker.getDisk()::loseFile);
    worker.getDisk().syncDirectory();
    restartWithWorkers(0, 1, 2);
    client.call(service -> service.drainWorker("worker-0").thenApply(_ -> true));
    assertThat(getFirstWorkerState()).isEqualTo(WorkerState.WORKER_STATE_DRAINED);
  }

  @Test
  void aWorkerThatWasDrainedWhileDownCannotBeRemovedWhileItRetainsBlocks() {
    startCluster(3, 1L << 32);
    Backup backup = cluster.getConsensus().takeBackup();
    completeJob();
    declareRestore(backup, 1, 2);
    client.call(service -> service.drainWorker("worker-0").thenApply(_ -> true));

    startWorkers(0);

    assertThat(getFirstWorkerState()).isEqualTo(WorkerState.WORKER_STATE_DRAINING);
    assertRequestFails(service -> service.removeWorker("worker-0"), "not drained");
  }

  private WorkerState getFirstWorkerState() {
    return client.call(ClusterService::getCluster).getWorkers(0).getState();
  }

  private static List<String> listRetentionFiles(WorkerSlot worker) {
    return worker.getDisk().listFiles().stream()
        .filter(name -> name.startsWith("retained-before-"))
        .toList();
  }

  private String completeJob() {
    String jobId = submitJob(workload.createSpec());
    assertCompletesCorrectly(jobId);
    simulator.runFor(Duration.ofSeconds(5));
    return jobId;
  }
}
