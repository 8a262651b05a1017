package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockId;
import java.time.Duration;
import java.util.List;

/** Ephemeral workers, each on a host of its own, in pools that are failure domains. */
abstract class EphemeralScenario extends ShortageScenario {
  private int poolCount;

  void startPools(int poolCount, int workerCount, int copyCount) {
    this.poolCount = poolCount;
    var settings = CoordinatorSettings.DEFAULT.withCopyCount(copyCount);
    cluster =
        new SimulatedCluster(
            simulator,
            _ -> new SimulatedCluster.Shape(settings, 1, 0, LARGE_MEMORY_BYTES),
            _ -> {});
    client = new SimulatedClient(simulator, cluster);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    for (int index = 0; index < workerCount; index++) {
      addWorker();
    }
    simulator.runFor(Duration.ofSeconds(2));
  }

  void addWorker() {
    int index = cluster.listWorkers().size();
    WorkerSlot worker = cluster.new WorkerSlot("host-" + index, index);
    worker.setFailureDomain("pool-" + index % poolCount);
    worker.setEphemeral(true);
    cluster.listWorkers().add(worker);
    worker.startIfStopped();
  }

  /** Stores the workload as "stored", and as {@code extraCount} further datasets. */
  void importDatasets(int extraCount) {
    importDataset(workload.createSpec());
    for (int index = 0; index < extraCount; index++) {
      awaitEnd(submitJob(workload.createSpec().clearAlgorithm().setDatasetName("d" + index)));
    }
  }

  ClusterState getState() {
    return cluster.findLeader().getState();
  }

  List<String> listWorkerIds() {
    return client.call(ClusterService::getCluster).getWorkersList().stream()
        .map(worker -> worker.getInfo().getNodeId())
        .toList();
  }

  /** Also compares the table's indexes with its blocks. */
  void assertCopyCount(int minCount) {
    ClusterState state = getState();
    BlockTable blocks = state.getBlocks();
    assertThat(blocks.listBlocks())
        .isNotEmpty()
        .allMatch(block -> blocks.countSchedulableCopies(block) >= minCount);
    assertIndexesMatch(state);
  }

  static void assertIndexesMatch(ClusterState state) {
    BlockTable blocks = state.getBlocks();
    assertThat(blocks.listUnderReplicatedBlocks())
        .containsExactlyInAnyOrderElementsOf(
            blocks.listBlocks().stream()
                .filter(block -> blocks.countSchedulableCopies(block) < 2)
                .toList());
    for (var worker : state.getWorkers().listWorkers()) {
      String nodeId = worker.getInfo().getNodeId();
      List<BlockId> held =
          blocks.listBlocks().stream()
              .filter(block -> blocks.listHolders(block).contains(worker))
              .toList();
      assertThat(blocks.listHeldBlocks(nodeId)).containsExactlyInAnyOrderElementsOf(held);
      assertThat(blocks.sumHeldBytes(nodeId))
          .isEqualTo(held.stream().mapToLong(blocks::getLength).sum());
      assertThat(blocks.hasNeededCopy(nodeId))
          .isEqualTo(held.stream().anyMatch(blocks::isUnderReplicated));
    }
  }
}
