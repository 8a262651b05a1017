package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PointMemoryScenarioTest extends ShortageScenario {
  @Test
  void anImportLeavesRoomForTheStateOfALostDomainsPoints() {
    startCluster(3, LARGE_MEMORY_BYTES);
    long stateBytes = importDataset(kMeans.createSpec());
    restartWorkers(3, stateBytes * 2 / 5);
    simulator.runFor(Duration.ofSeconds(3));

    JobView job = awaitEnd(submitJob(kMeans.createSpec()));

    assertThat(job.getFailure().getMessage()).contains("after the loss of one failure domain");
  }
}
