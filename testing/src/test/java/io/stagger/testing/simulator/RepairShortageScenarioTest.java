package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A worker is lost while the other disks are full. */
class RepairShortageScenarioTest extends ShortageScenario {
  @Test
  void thirdCopiesYieldTheirSpaceToSecondCopies() {
    startCluster(4, LARGE_MEMORY_BYTES);
    // The results get all three copies on the workers that survive.
    cluster.listWorkers().getLast().losePower();
    simulator.runFor(Duration.ofSeconds(11));
    for (int index = 0; index < 8; index++) {
      assertThat(awaitEnd(submitJob(kMeans.createSpec())).getFailure().getMessage()).isEmpty();
    }
    simulator.runFor(Duration.ofSeconds(40));
    cluster.listWorkers().getLast().startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));
    importDataset(kMeans.createSpec());
    simulator.runFor(Duration.ofSeconds(40));
    BlockTable blocks = cluster.findLeader().getState().getBlocks();
    cluster.listWorkers().forEach(worker -> setFreeBytes(worker, 0));

    cluster.listWorkers().getLast().losePower();
    runUntil(() -> blocks.listBlocks().stream().anyMatch(blocks::isUnderReplicated));
    simulator.runFor(Duration.ofSeconds(60));

    assertThat(blocks.listBlocks().stream().filter(blocks::isUnderReplicated).count()).isZero();
  }
}
