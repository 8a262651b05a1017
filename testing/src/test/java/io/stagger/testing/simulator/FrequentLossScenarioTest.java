package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The oldest of seven workers is lost about as often as a PageRank can recover, and its replacement
 * comes after further losses. So most units lose both holders, and many recoveries are incomplete.
 */
class FrequentLossScenarioTest extends EphemeralScenario {
  private static final int WORKER_COUNT = 7;
  private static final int SLOWDOWN = 200;
  private static final int MAX_LOSS_COUNT = 40;
  private static final int MAX_ROUND_COUNT = 45;

  /** {@code -Dchurn.seeds=N} runs more. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("churn.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noLossUndoesTheProgress(long seed, @TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    workload = new PageRankWorkload(directory, random, 2_000);
    startPools(MAX_LOSS_COUNT + WORKER_COUNT, WORKER_COUNT, 2);
    awaitEnd(
        client
            .call(service ->
                service.submitJob(
                    workload
                        .createSpec()
                        .clearAlgorithm()
                        .setDatasetName("stored")
                        .putTuning("split-bytes", "4000")
                        .putTuning("partitions-per-worker", "8")
                        .build()))
            .getId());
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(SLOWDOWN));
    String jobId = submitJob(createStoredSpec(workload));
    runUntil(() -> getJob(jobId).getSummary().getRounds() > 3);

    double minBound = Double.POSITIVE_INFINITY;
    int lossCount = 0;
    for (JobView job = getJob(jobId); job.getEndMillis() == 0; job = getJob(jobId)) {
      double bound = job.getSummary().getMetricsOrDefault("errorBound", minBound);
      assertThat(bound)
          .as("the bound after %d losses", lossCount)
          .isLessThanOrEqualTo(8 * minBound);
      minBound = Math.min(minBound, bound);
      assertThat(lossCount).isLessThan(MAX_LOSS_COUNT);
      cluster.listWorkers().get(lossCount++).getProcess().kill();
      simulator.schedule(Duration.ofMillis(random.nextInt(20_000, 45_000)), this::addSlowWorker);
      simulator.runFor(Duration.ofMillis(random.nextInt(13_000, 18_000)));
    }
    assertThat(getJob(jobId).getFailure().getMessage()).isEmpty();
    assertThat(getJob(jobId).getStages(0).getAttemptCount()).isEqualTo(1);
    assertThat(getJob(jobId).getSummary().getRounds()).isLessThan(MAX_ROUND_COUNT);
  }

  private void addSlowWorker() {
    addWorker();
    cluster.listWorkers().getLast().setComputeSlowdown(SLOWDOWN);
  }
}
