package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.formats.location.FileCount;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.InputSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks of {@code host-3}, which joins after the metadata backup, are replaced. */
class RestoredDiskLossScenarioTest extends CoordinatorScenario {
  private MachineLocalDirectory shards;
  private List<WorkerSlot> addedWorkers;
  private Backup backup;

  @BeforeEach
  void addMachineAfterBackup(@TempDir Path directory) throws IOException {
    startCluster(8, 4, 1L << 32);
    shards = new MachineLocalDirectory(directory, cluster);
    addedWorkers = List.of(cluster.listWorkers().get(3), cluster.listWorkers().get(7));
    addedWorkers.forEach(WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));
    for (String nodeId : List.of("worker-3", "worker-7")) {
      client.call(service -> service.removeWorker(nodeId).thenApply(_ -> nodeId));
    }
    backup = cluster.getConsensus().takeBackup();
    replaceDisks(addedWorkers);
    writeAndReadShards();
  }

  private void writeAndReadShards() throws IOException {
    writeShards();
    assertCompletesCorrectly(submitShardJob());
    simulator.runFor(Duration.ofSeconds(5));
  }

  private void writeShards() throws IOException {
    List<String> lines =
        Files.readAllLines(Path.of(workload.createSpec().getInput().getLocation()));
    for (int shard = 0; shard < 4; shard++) {
      Path file = shards.mountHost("host-" + shard).resolve("part-" + shard);
      Files.write(file, lines.subList(shard * lines.size() / 4, (shard + 1) * lines.size() / 4));
      Files.setLastModifiedTime(
          file, FileTime.fromMillis(addedWorkers.getFirst().getProcess().currentTimeMillis()));
    }
    simulator.runFor(Duration.ofSeconds(1));
  }

  @ParameterizedTest(name = "returns before the restore: {0}")
  @ValueSource(booleans = {false, true})
  void aRestoreDoesNotHideAnEmptiedMachine(boolean returnsBeforeRestore) throws IOException {
    Files.delete(shards.mountHost("host-3").resolve("part-3"));
    if (returnsBeforeRestore) {
      replaceDisks(addedWorkers);
      assertRefusesLoss(shards.getPath());
    }
    restoreMetadata();
    if (!returnsBeforeRestore) {
      replaceDisks(addedWorkers);
    }
    startAllNodes();

    assertRefusesLoss(shards.getPath());
  }

  @Test
  void aMachineWhoseWorkersWereWipedInTurnKeepsItsShards() {
    for (WorkerSlot worker : addedWorkers) {
      replaceDisks(List.of(worker));
      assertCompletesCorrectly(submitShardJob());
    }
    restoreMetadata();
    startAllNodes();

    assertCompletesCorrectly(submitShardJob());
  }

  @Test
  void aWorkerThatWasDownWhileAnotherWasWipedShowsThatTheMachineIsIntact() {
    addedWorkers.getFirst().losePower();
    simulator.runFor(Duration.ofSeconds(11));
    assertCompletesCorrectly(submitShardJob());
    replaceDisks(List.of(addedWorkers.getLast()));
    startAllNodes();
    assertCompletesCorrectly(submitShardJob());
    backup = cluster.getConsensus().takeBackup();
    assertCompletesCorrectly(submitShardJob());
    restoreMetadata();
    startAllNodes();

    assertCompletesCorrectly(submitShardJob());
  }

  @Test
  void shardsThatAreNewerThanAReplacementStayUsableAfterARestore() throws IOException {
    backup = cluster.getConsensus().takeBackup();
    replaceDisks(addedWorkers);
    writeAndReadShards();
    restoreMetadata();
    startAllNodes();

    assertCompletesCorrectly(submitShardJob());
  }

  @Test
  void aRestoreDoesNotHideASecondChangeToTheSameDisks() throws IOException {
    backup = cluster.getConsensus().takeBackup();
    List<SimulatedDisk> originalDisks = copyDisks();
    replaceDisks(addedWorkers);
    List<SimulatedDisk> spareDisks = copyDisks();
    installDisks(originalDisks);
    writeAndReadShards();
    Files.delete(shards.mountHost("host-3").resolve("part-3"));
    installDisks(spareDisks);
    restoreMetadata();
    startAllNodes();

    assertRefusesLoss(shards.getPath());
  }

  @ParameterizedTest(name = "the original disks return before the restore: {0}")
  @ValueSource(booleans = {false, true})
  void aRestoreDoesNotHideAChangeThatTheSpareDisksMissed(boolean returnsBeforeRestore)
      throws IOException {
    backup = cluster.getConsensus().takeBackup();
    List<SimulatedDisk> originalDisks = copyDisks();
    replaceDisks(addedWorkers);
    List<SimulatedDisk> spareDisks = copyDisks();
    if (!returnsBeforeRestore) {
      restoreMetadata();
    }
    installDisks(originalDisks);
    writeAndReadShards();
    Files.delete(shards.mountHost("host-3").resolve("part-3"));
    for (int shard = 0; shard < 3; shard++) {
      Path file = shards.mountHost("host-" + shard).resolve("part-" + shard);
      Files.move(file, Files.createDirectory(file.resolveSibling("new")).resolve("shard-" + shard));
    }
    Files.createDirectory(shards.mountHost("host-3").resolve("new"));
    if (returnsBeforeRestore) {
      restoreMetadata();
    }
    installDisks(spareDisks);

    assertRefusesLoss(shards.getPath().resolve("new"));
  }

  @Test
  void aRestoreDoesNotHideAChangeThatNoOtherHostSaw() throws IOException {
    backup = cluster.getConsensus().takeBackup();
    List<SimulatedDisk> originalDisks = copyDisks();
    replaceDisks(addedWorkers);
    List<SimulatedDisk> spareDisks = copyDisks();
    cluster.listWorkers().forEach(WorkerSlot::losePower);
    for (int index = 0; index < originalDisks.size(); index++) {
      addedWorkers.get(index).replaceDisk(originalDisks.get(index));
      addedWorkers.get(index).startIfStopped();
    }
    simulator.runFor(Duration.ofSeconds(5));
    writeShards();
    Files.delete(shards.mountHost("host-3").resolve("part-3"));
    restoreMetadata();
    installDisks(spareDisks);

    assertRefusesLoss(shards.getPath());
  }

  @Test
  void aRestoreDoesNotHideAReplacementFromOlderShards() throws IOException {
    backup = cluster.getConsensus().takeBackup();
    writeAndReadShards();
    Files.delete(shards.mountHost("host-3").resolve("part-3"));
    replaceDisks(addedWorkers);
    restoreMetadata();
    startAllNodes();

    assertRefusesLoss(shards.getPath());
    ClusterState state = cluster.findLeader().getState();
    assertThat(ClusterState.fromSnapshot(state.toSnapshot()).toSnapshot())
        .isEqualTo(state.toSnapshot());
  }

  private List<SimulatedDisk> copyDisks() {
    return addedWorkers.stream().map(worker -> worker.getDisk().copy()).toList();
  }

  private void installDisks(List<SimulatedDisk> disks) {
    addedWorkers.forEach(WorkerSlot::losePower);
    for (int index = 0; index < disks.size(); index++) {
      addedWorkers.get(index).replaceDisk(disks.get(index));
    }
    startAllNodes();
  }

  private void replaceDisks(List<WorkerSlot> workers) {
    workers.forEach(WorkerSlot::losePower);
    for (WorkerSlot worker : workers) {
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
    }
    simulator.runFor(Duration.ofSeconds(5));
  }

  private void restoreMetadata() {
    simulator.runFor(Duration.ofSeconds(2));
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
  }

  private void startAllNodes() {
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(8));
  }

  private String submitShardJob() {
    return submitShardJob(shards.getPath(), Map.of(FileCount.OPTION, "4"));
  }

  private String submitShardJob(Path location, Map<String, String> options) {
    return submitJob(
        workload
            .createSpec()
            .setInput(
                InputSpec.newBuilder().setLocation(location.toString()).putAllOptions(options)));
  }

  private void assertRefusesLoss(Path location) {
    assertThat(awaitEnd(submitShardJob(location, Map.of())).getFailure().getMessage())
        .contains("has no evidence that it is complete");
    String jobId = submitShardJob(location, Map.of(FileCount.OPTION, "4"));
    assertThat(awaitEnd(jobId).getFailure().getMessage())
        .contains("has 3 files, but file-count states 4");
  }
}
