package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import on fewer workers has larger partitions, whose rounding margin rejects a tolerance. */
class RecomputeToleranceScenarioTest extends RecomputeScenario {
  private static final int VERTEX_COUNT = 4_000;

  @TempDir Path directory;

  @BeforeEach
  void startWorkers() throws IOException {
    // A ring, in which every fourth vertex links to vertex 0.
    Files.write(
        Path.of(workload.createSpec().getInput().getLocation()),
        IntStream.range(0, VERTEX_COUNT)
            .mapToObj(id ->
                "%d %d\n%d %d"
                    .formatted(
                        id, (id + 1) % VERTEX_COUNT, id, id % 4 == 0 ? 0 : (id + 2) % VERTEX_COUNT))
            .toList());
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobReturnsToTheImportThatMeetsItsTolerance(boolean isStored) throws IOException {
    JobSpec.Builder spec = workload.createSpec();
    if (isStored) {
      importDataset(spec);
      InputSpec teleport = writeUniformValues(directory.resolve("teleport"));
      spec = createStoredSpec(workload).putVertexValues("teleport", teleport);
    }
    String jobId = awaitIteration(setMinimumTolerance(spec));

    cluster.listWorkers().subList(2, WORKER_COUNT).forEach(NodeSlot::losePower);
    setSlowdown(1);
    simulator.runFor(Duration.ofSeconds(25));

    assertThat(getJob(jobId).getFailure().getMessage()).isEmpty();
    if (isStored) {
      // A stored dataset keeps its number of partitions, so the job does not have to wait.
      assertJobCompletes(jobId);
    } else {
      assertThat(getJob(jobId).getWaitReason()).contains("can certify only");
    }
    cluster.listWorkers().forEach(NodeSlot::startIfStopped);
    assertJobCompletes(jobId);
  }

  @Test
  void aSecondOutageKeepsTheImportThatHasReplacedALostOne() throws IOException {
    String jobId = awaitIteration(workload.createSpec());
    var survivors = cluster.listWorkers().subList(0, 2);
    var replaced = cluster.listWorkers().subList(2, WORKER_COUNT);
    for (var worker : replaced) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
    }
    runUntil(() -> getRecord(jobId).getEarlierStagesCount() > 0);
    runUntil(() -> getRecord(jobId).getStages(0).hasResult());

    changeInput();
    survivors.forEach(NodeSlot::losePower);
    replaced.forEach(NodeSlot::startIfStopped);
    setSlowdown(1);
    simulator.runFor(Duration.ofSeconds(30));
    survivors.forEach(NodeSlot::startIfStopped);

    assertJobCompletes(jobId);
  }

  @Test
  void aRecomputedDatasetAcceptsTheSameTolerance() {
    importDataset(workload.createSpec());
    JobSpec.Builder spec = setMinimumTolerance(createStoredSpec(workload));
    String jobId = awaitIteration(spec.clone());
    cluster.listWorkers().subList(2, WORKER_COUNT).forEach(NodeSlot::losePower);
    setSlowdown(1);
    simulator.runFor(Duration.ofSeconds(25));
    cluster.listWorkers().forEach(NodeSlot::startIfStopped);
    assertJobCompletes(jobId);

    assertJobCompletes(submitJob(spec));
  }

  /** Follows the advice of one error, with which a run on all workers must complete. */
  private JobSpec.Builder setMinimumTolerance(JobSpec.Builder spec) {
    JobView job = awaitEnd(submitJob(spec.putParameters("tolerance", "1e-13").clone()));
    Matcher advice =
        Pattern.compile("can certify only (\\S+)").matcher(job.getFailure().getMessage());
    assertThat(advice.find()).as("%s", job.getFailure()).isTrue();
    assertJobCompletes(submitJob(spec.putParameters("tolerance", advice.group(1)).clone()));
    return spec;
  }

  private void assertJobCompletes(String jobId) {
    JobView job = awaitEnd(jobId);
    assertThat(job.getState()).as("%s", job.getFailure()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }
}
