package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipScenarioTest extends CoordinatorScenario {
  @Test
  void removedWorkerStaysRemovedUntilItHasANewDisk() {
    startCluster(3, 1L << 32);
    var worker = cluster.listWorkers().getFirst();
    WorkerInfo removed = listSchedulableWorkers().getFirst();
    client.call(service -> service.drainWorker("worker-0"));
    client.call(service -> service.removeWorker("worker-0"));
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listSchedulableWorkers()).hasSize(2);
    assertThat(worker.getProcess().isAlive()).isFalse();

    restartWorker(worker);
    assertThat(listSchedulableWorkers()).hasSize(2);
    ClusterState restored = ClusterState.fromSnapshot(cluster.findLeader().getState().toSnapshot());
    assertThat(restored.getWorkers().isRemoved(removed)).isTrue();

    worker.replaceDisk(new SimulatedDisk());
    restartWorker(worker);
    assertThat(listSchedulableWorkers()).hasSize(3);
  }

  @Test
  void removalIsIdempotentUntilTheWorkerJoinsAgain() {
    startCluster(3, 1L << 32);
    client.call(service -> service.drainWorker("worker-0"));
    client.call(service -> service.removeWorker("worker-0"));

    client.call(service -> service.removeWorker("worker-0"));

    assertThatThrownBy(() -> client.call(service -> service.removeWorker("worker-7")))
        .hasMessageContaining("does not exist");
    var worker = cluster.listWorkers().getFirst();
    worker.losePower();
    worker.replaceDisk(new SimulatedDisk());
    restartWorker(worker);
    assertThatThrownBy(() -> client.call(service -> service.removeWorker("worker-0")))
        .hasMessageContaining("is up and not drained");
  }

  @Test
  void theDrainOfARemovedWorkerCanBeRepeated() {
    startCluster(3, 1L << 32);
    client.call(service -> service.drainWorker("worker-0"));
    client.call(service -> service.removeWorker("worker-0"));

    assertThatCode(() -> client.call(service -> service.drainWorker("worker-0")))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> client.call(service -> service.drainWorker("worker-7")))
        .hasMessageContaining("does not exist");
  }

  @Test
  void workerThatStillComputesIsNotRemoved() {
    startCluster(3, 1L << 32);
    submitJob(workload.createSpec());
    simulator.runUntil(
        () -> !cluster.findLeader().getState().getJobs().listRunningStages().isEmpty(),
        Duration.ofSeconds(5));
    cluster.listWorkers().getLast().getProcess().pause();
    client.call(service -> service.drainWorker("worker-0"));

    assertThatThrownBy(() -> client.call(service -> service.removeWorker("worker-0")))
        .hasMessageContaining("not drained yet");
  }

  @Test
  void machineIsOneFailureDomainWhileItsNameChanges() {
    startCluster(4, 2, 1L << 32);
    var machineWorkers = List.of(cluster.listWorkers().get(0), cluster.listWorkers().get(2));
    for (var worker : machineWorkers) {
      worker.setFailureDomain("rack-a");
      restartWorker(worker);
      assertThat(WorkerTable.countFailureDomains(listSchedulableWorkers())).isEqualTo(2);
    }

    assertThat(listSchedulableWorkers())
        .extracting(WorkerInfo::getFailureDomain)
        .containsExactly("rack-a", "host-1", "rack-a", "host-1");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void replacedMachineDoesNotRejoin(boolean stopsReplacement, boolean changesLeader) {
    startCluster(4, 2, 1L << 32);
    var worker = cluster.listWorkers().getFirst();
    // The replacement machine has fewer workers, so worker-2 keeps the old disk in its record.
    var surplusWorker = cluster.listWorkers().get(2);
    var oldWorker = cluster.new WorkerSlot(worker.getHost(), 0);
    oldWorker.replaceDisk(worker.getDisk());
    surplusWorker.losePower();
    worker.replaceDisk(new SimulatedDisk());
    restartWorker(worker);
    WorkerInfo replacement = listSchedulableWorkers().getFirst();

    cluster.getNetwork().pinHost(worker.getHost());
    if (stopsReplacement) {
      worker.losePower();
    }
    if (changesLeader) {
      cluster.findLeader().losePower();
    }
    oldWorker.startIfStopped();
    restartWorker(surplusWorker);

    ClusterState state = cluster.findLeader().getState();
    assertThat(state.getWorkers().getWorker("worker-0").getInfo()).isEqualTo(replacement);
    assertThat(state.getWorkers().isUp(replacement.getIncarnation())).isEqualTo(!stopsReplacement);
    assertThat(state.getWorkers().getWorker("worker-2").getUp()).isFalse();
  }

  @Test
  void replacedMachineDoesNotRejoinAfterARestore() {
    startCluster(3, 1L << 32);
    var backup = cluster.getConsensus().takeBackup();
    var worker = cluster.listWorkers().getFirst();
    var oldWorker = cluster.new WorkerSlot(worker.getHost(), 0);
    oldWorker.replaceDisk(worker.getDisk());
    worker.replaceDisk(new SimulatedDisk());
    restartWorker(worker);
    cluster.getNetwork().pinHost(worker.getHost());

    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    cluster.listCoordinators().forEach(SimulatedCluster.NodeSlot::startIfStopped);
    oldWorker.startIfStopped();
    simulator.runFor(Duration.ofSeconds(90));

    assertThat(cluster.findLeader().getState().getWorkers().getWorker("worker-0").getUp())
        .isFalse();
  }

  @Test
  void runningWorkerOfAReplacedMachineIsDeclaredDown() {
    startCluster(4, 2, 1L << 32);
    var worker = cluster.listWorkers().getFirst();
    cluster.getNetwork().reassignHost(worker.getHost());
    worker.replaceDisk(new SimulatedDisk());
    restartWorker(worker);

    assertThat(listSchedulableWorkers())
        .extracting(WorkerInfo::getNodeId)
        .containsExactly("worker-0", "worker-1", "worker-3");
  }

  @Test
  void burstOfJoinsOnOneHostTakesFewProbesAndStillDetectsAReplacement() {
    startCluster(3, 1L << 32);
    String host = cluster.listWorkers().getFirst().getHost();
    int initialProbeCount = cluster.getNetwork().getProbeCount();
    for (int index = 3; index < 33; index++) {
      cluster.new WorkerSlot(host, index).startIfStopped();
      simulator.runFor(Duration.ofMillis(500));
    }
    cluster.getNetwork().reassignHost(host);
    cluster.new WorkerSlot(host, 33).startIfStopped();
    simulator.runFor(Duration.ofMillis(1_500));
    int burstProbeCount = cluster.getNetwork().getProbeCount() - initialProbeCount;
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(burstProbeCount).isLessThan(3 * 31);
    assertThat(listSchedulableWorkers())
        .extracting(WorkerInfo::getNodeId)
        .containsExactly("worker-1", "worker-2", "worker-33");
  }

  @Test
  void newWorkerDoesNotJoinWhileItsHostResolvesToAnotherMachine() {
    startCluster(3, 1L << 32);
    String host = cluster.listWorkers().getFirst().getHost();
    cluster.getNetwork().pinHost(host);
    cluster.new WorkerSlot(host, 3).startIfStopped();
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(listSchedulableWorkers()).hasSize(3);
  }

  @Test
  void originalDiskRejoinsAtTheAddressOfItsHost() {
    startCluster(3, 1L << 32);
    var worker = cluster.listWorkers().getFirst();
    SimulatedDisk originalDisk = worker.getDisk();
    long originalDiskId = listSchedulableWorkers().getFirst().getDiskId();
    worker.replaceDisk(new SimulatedDisk());
    restartWorker(worker);
    worker.replaceDisk(originalDisk);
    restartWorker(worker);

    assertThat(listSchedulableWorkers().getFirst().getDiskId()).isEqualTo(originalDiskId);
  }

  @Test
  void drainSurvivesARestartButNotANewDisk() {
    startCluster(3, 1L << 32);
    var worker = cluster.listWorkers().getFirst();
    client.call(service -> service.drainWorker("worker-0"));
    restartWorker(worker);
    assertThat(listSchedulableWorkers()).hasSize(2);

    worker.replaceDisk(new SimulatedDisk());
    restartWorker(worker);
    assertThat(listSchedulableWorkers()).hasSize(3);
  }

  private void restartWorker(SimulatedCluster.WorkerSlot worker) {
    worker.losePower();
    worker.startIfStopped();
    simulator.runFor(Duration.ofSeconds(15));
  }

  private List<WorkerInfo> listSchedulableWorkers() {
    return cluster.findLeader().getState().getWorkers().listSchedulable();
  }
}
