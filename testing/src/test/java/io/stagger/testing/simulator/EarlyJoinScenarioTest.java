package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers join after the points are read, and before they are durable. */
class EarlyJoinScenarioTest extends ShortageScenario {
  private static final int FIRST_COUNT = 2;
  private static final int FINAL_COUNT = 8;

  @Test
  void theImportContinuesAndANewGridTakesTheJoiners(@TempDir Path directory) throws IOException {
    // With this many points, the joiners would save more time than the import has run.
    kMeans = new KMeansWorkload(directory, simulator.createRandom(), false, 600_000);
    createCluster(FINAL_COUNT, FINAL_COUNT, LARGE_MEMORY_BYTES);
    cluster.setThreadCount(1);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    cluster.listWorkers().subList(0, FIRST_COUNT).forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
    String jobId =
        submitJob(attachCentroids(kMeans.createSpec().putParameters("max-rounds", "99")));
    runUntil(() -> getImport(jobId).getAttempt().hasLayout());

    cluster
        .listWorkers()
        .subList(0, FIRST_COUNT)
        .forEach(slot -> slot.getProcess().setSlowdown(50));
    cluster.listWorkers().forEach(NodeSlot::startIfStopped);
    runUntil(
        () -> cluster.findLeader().getState().getWorkers().listWorkers().size() == FINAL_COUNT);
    assertThat(getImport(jobId).isFinished()).isFalse();
    runUntil(() -> getLastStage(jobId).getAssignment().getMembersCount() > FIRST_COUNT);

    assertThat(getImport(jobId).getRecord().getView().getAttemptCount()).isEqualTo(1);
    assertThat(getLastStage(jobId).getAssignment().hasCheckpoint()).isTrue();
  }

  private JobStage getImport(String jobId) {
    return new JobStage(getLastStage(jobId).job(), 0);
  }
}
