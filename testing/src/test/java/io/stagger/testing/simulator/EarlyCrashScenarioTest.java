package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only holder of a shard crashes before k-means is accepted, and returns. */
class EarlyCrashScenarioTest extends ShardScenario {
  private static final int SHARD_ROW_COUNT = 200;

  /** The crash follows the job's first {@code entryCount} log entries after its submission. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 100", "2, 1", "2, 100", "3, 1", "3, 100"})
  void theJobIsOnlyDelayed(int entryCount, int outageSeconds) throws IOException {
    for (int host = 0; host < 3; host++) {
      int offset = host;
      writeFile(
          host,
          "part-" + host + ".tsv",
          IntStream.range(0, SHARD_ROW_COUNT)
              .mapToObj(row -> "%d.5\t%d.25\n".formatted(row * 7 % 31, row % 13 + 20 * offset))
              .collect(Collectors.joining()));
    }
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(100));
    String jobId =
        submitJob(
            JobSpec.newBuilder()
                .setAlgorithm("kmeans")
                .putParameters("k", "3")
                .setDatasetKind(DatasetKind.DATASET_KIND_POINTS)
                .setInput(createSpec("", 3).getInput()));
    var state = cluster.findLeader().getState();
    long crashVersion = state.getVersion() + entryCount;
    simulator.runUntil(() -> state.getVersion() >= crashVersion, Duration.ofSeconds(10));
    assertThat(state.getJobs().getJob(jobId).getAccepted()).isFalse();

    WorkerSlot victim = cluster.listWorkers().getLast();
    victim.losePower();
    simulator.runFor(Duration.ofSeconds(outageSeconds));
    victim.startIfStopped();

    JobView job = awaitEnd(jobId);
    assertThat(job.getState()).as("%s", job.getFailure()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(job.getSummary().getMetricsOrThrow("pointCount")).isEqualTo(3 * SHARD_ROW_COUNT);
  }
}
