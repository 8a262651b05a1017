package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a fault during a graph import costs the job. */
class GraphImportFaultScenarioTest extends EphemeralScenario {
  private static final int WORKER_COUNT = 6;
  private static final int SLOWDOWN = 100;

  @BeforeEach
  void startWorkers(@TempDir Path directory) throws IOException {
    workload = new PageRankWorkload(directory, simulator.createRandom(), 5_000);
    startPools(WORKER_COUNT, WORKER_COUNT, 2);
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(SLOWDOWN));
  }

  @Test
  @ExpectedToFail(
      value = "the iteration has no slot for a worker that the import has lost",
      withExceptions = AssertionError.class)
  void theReplacementOfAWorkerThatTheImportHasLostJoinsTheIteration() {
    String jobId = submitJob(workload.createSpec().putTuning("split-bytes", "8000"));
    runUntil(() -> getJob(jobId).getStages(0).getFraction() > 0);
    cluster.listWorkers().getLast().losePower();
    runUntil(() -> getJob(jobId).getSummary().getRounds() > 0);

    addWorker();
    int maxWorkerCount = 0;
    for (JobView job = getJob(jobId); job.getEndMillis() == 0; job = getJob(jobId)) {
      maxWorkerCount = Math.max(maxWorkerCount, getLastStage(jobId).listLiveWorkers().size());
      simulator.runFor(Duration.ofMillis(100));
    }

    assertThat(maxWorkerCount).isEqualTo(WORKER_COUNT);
  }
}
