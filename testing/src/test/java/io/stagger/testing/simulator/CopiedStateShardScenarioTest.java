package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A cloned data directory or restored metadata neither hides a lost shard nor invents one. */
class CopiedStateShardScenarioTest extends LostMachineScenario {
  @Test
  void aClonedDiskIsNoEvidenceOfTheOriginalsShards() {
    startCopyOfVictimDisk();
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(2));

    assertRefusesLoss();
    ClusterState state = cluster.findLeader().getState();
    assertThat(ClusterState.fromSnapshot(state.toSnapshot()).toSnapshot())
        .isEqualTo(state.toSnapshot());
  }

  @Test
  void aCloneThatStartsAfterTheLossIsNoEvidenceOfTheOriginalsShards() {
    killMachine();
    startCopyOfVictimDisk();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(2));

    assertRefusesLoss();
  }

  /** The leader still counts the old host as up when the disk registers on the new one. */
  @Test
  void aDiskMayMoveToAnotherHostWithItsShards() throws IOException {
    listMachineWorkers().forEach(worker -> worker.getProcess().pause());
    writeShard(3, "host-2");
    startCopyOfVictimDisk();
    killMachine();
    removeMachine();

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  void aRestoreDoesNotForgetAMachineThatJoinedAfterTheBackup() throws IOException {
    killMachine();
    removeMachine();
    Backup backup = cluster.getConsensus().takeBackup();
    for (var worker : listMachineWorkers()) {
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
    }
    simulator.runFor(Duration.ofSeconds(5));
    writeShards(4);
    assertCompletesCorrectly(submitJob(createSpec()));
    simulator.runFor(Duration.ofSeconds(5));
    restoreWithoutMachine(backup);

    assertRefusesLoss();
    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  void aRestoreIgnoresAMachineThatWasRemovedBeforeTheBackup() throws IOException {
    assertCompletesCorrectly(submitJob(createSpec()));
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    writeShards(3);
    Backup backup = cluster.getConsensus().takeBackup();
    assertCompletesCorrectly(submitJob(createSpec()));
    restoreWithoutMachine(backup);

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  private void restoreWithoutMachine(Backup backup) {
    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    cluster.listNodes().stream()
        .filter(node -> !node.getHost().equals(victim.getHost()))
        .forEach(SimulatedCluster.NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(8));
  }

  private void startCopyOfVictimDisk() {
    var worker = cluster.listWorkers().get(2);
    worker.losePower();
    worker.replaceDisk(listMachineWorkers().getLast().getDisk().copy());
    worker.startIfStopped();
    simulator.runFor(Duration.ofSeconds(3));
  }
}
