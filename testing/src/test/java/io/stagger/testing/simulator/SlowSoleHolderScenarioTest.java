package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only holder of some blocks has a slow link, and delivers them at its rate. */
class SlowSoleHolderScenarioTest extends ShortageScenario {
  private static final int WORKER_COUNT = 10;
  private static final long NANOS_PER_BYTE = 500_000;

  /** The echoes of link tests wait behind the copies for longer than the tests' timeout. */
  @Test
  void aLinkThatIsFullOfBlocksIsExcludedWithinSeconds() {
    createCluster(4, 4, LARGE_MEMORY_BYTES);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(3));
    cluster
        .getNetwork()
        .setLinkNanosPerByte(cluster.listWorkers().get(2).getHost(), NANOS_PER_BYTE / 4);

    submitJob(
        kMeans
            .createSpec()
            .clearAlgorithm()
            .setDatasetName("points")
            .putTuning("partitions-per-worker", "6"));
    simulator.runFor(Duration.ofSeconds(6));

    assertThat(cluster.findLeader().getState().getWorkers().listWorkers())
        .filteredOn(worker -> !worker.getExclusionReason().isEmpty())
        .extracting(worker -> worker.getInfo().getNodeId())
        .containsExactly("worker-2");
  }

  /** With one partition for each worker, a single block takes longer than every timeout. */
  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void repairSendsEachBlockOnce(int partitionsPerWorker) {
    createCluster(WORKER_COUNT, WORKER_COUNT, LARGE_MEMORY_BYTES);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    cluster.listWorkers().stream().skip(2).forEach(WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(15));
    importDataset(kMeans.createSpec().putTuning("partitions-per-worker", "" + partitionsPerWorker));
    BlockTable blocks = cluster.findLeader().getState().getBlocks();
    long byteCount = blocks.listBlocks().stream().mapToLong(blocks::getLength).sum();
    cluster
        .getNetwork()
        .setLinkNanosPerByte(cluster.listWorkers().getFirst().getHost(), NANOS_PER_BYTE);
    cluster.listWorkers().get(1).losePower();
    runUntil(() -> blocks.listBlocks().stream().allMatch(blocks::isUnderReplicated));
    cluster.listWorkers().stream().skip(2).forEach(WorkerSlot::startIfStopped);

    simulator.runFor(Duration.ofNanos(byteCount * NANOS_PER_BYTE * 3 / 2));

    assertThat(blocks.listBlocks())
        .as("%d bytes", byteCount)
        .isNotEmpty()
        .noneMatch(blocks::isUnderReplicated);
  }

  @Test
  @ExpectedToFail("the slow target fills the source's window")
  void aSlowTargetDoesNotDelayRepairToAHealthyOne() {
    createCluster(4, 4, LARGE_MEMORY_BYTES);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    cluster.listWorkers().stream().skip(2).forEach(WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(15));
    importDataset(kMeans.createSpec().putTuning("partitions-per-worker", "2"));
    BlockTable blocks = cluster.findLeader().getState().getBlocks();
    cluster.listWorkers().get(2).startIfStopped();
    simulator.runFor(Duration.ofSeconds(3));
    cluster
        .getNetwork()
        .setLinkNanosPerByte(cluster.listWorkers().get(2).getHost(), NANOS_PER_BYTE);
    cluster.listWorkers().get(1).losePower();
    runUntil(() -> blocks.listBlocks().stream().anyMatch(blocks::isUnderReplicated));
    simulator.runFor(Duration.ofSeconds(2));

    cluster.listWorkers().get(3).startIfStopped();
    simulator.runFor(Duration.ofSeconds(25));

    assertThat(blocks.listBlocks()).isNotEmpty().noneMatch(blocks::isUnderReplicated);
  }
}
