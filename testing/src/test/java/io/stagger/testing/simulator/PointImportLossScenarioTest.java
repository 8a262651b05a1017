package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.StageRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class PointImportLossScenarioTest extends CoordinatorScenario {
  @Test
  @ExpectedToFail(
      value = "a loss before the layout commit restarts the import",
      withExceptions = AssertionError.class)
  void theSurvivorsKeepWhatTheyHaveRead(@TempDir Path directory) throws IOException {
    startCluster(4, 1L << 32);
    var kMeans = new KMeansWorkload(directory, simulator.createRandom());
    String jobId = submitJob(kMeans.createSpec().clearAlgorithm().setDatasetName("stored"));
    while (!getImport(jobId).hasCheckpoint()) {
      simulator.runFor(Duration.ofNanos(100_000));
    }

    cluster.listWorkers().getLast().losePower();
    awaitEnd(jobId);

    assertThat(getImport(jobId).getView().getAttemptCount()).isEqualTo(1);
  }

  private StageRecord getImport(String jobId) {
    return cluster.findLeader().getState().getJobs().getJob(jobId).getStages(0);
  }
}
