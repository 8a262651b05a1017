package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.simulation.Simulator;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A simulated cluster with a PageRank input, for tests that inject one chosen fault. */
abstract class CoordinatorScenario {
  final Simulator simulator = new Simulator(7);
  SimulatedCluster cluster;
  SimulatedClient client;
  PageRankWorkload workload;

  @BeforeEach
  void createWorkload(@TempDir Path directory) throws IOException {
    workload = new PageRankWorkload(directory, simulator.createRandom(), 0);
  }

  void startCluster(int workerCount, long memoryBytes) {
    startCluster(workerCount, workerCount, memoryBytes);
  }

  void startCluster(int workerCount, int hostCount, long memoryBytes) {
    createCluster(workerCount, hostCount, memoryBytes);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
  }

  void createCluster(int workerCount, int hostCount, long memoryBytes) {
    cluster =
        new SimulatedCluster(
            simulator,
            _ ->
                new SimulatedCluster.Shape(
                    CoordinatorSettings.DEFAULT, hostCount, workerCount, memoryBytes),
            _ -> {});
    client = new SimulatedClient(simulator, cluster);
  }

  String submitJob(JobSpec.Builder spec) {
    if (spec.getIdempotencyKey().isEmpty()) {
      spec.setIdempotencyKey("key-" + simulator.getEventCount());
    }
    return client
        .call(service -> service.submitJob(spec.putTuning("partitions-per-worker", "2").build()))
        .getId();
  }

  JobView awaitEnd(String jobId) {
    while (true) {
      JobView job = client.call(service -> service.awaitJob(jobId, Duration.ofSeconds(1)));
      if (job.getEndMillis() > 0) {
        return job;
      }
      client.sleep(Duration.ofMillis(10), job::toString);
    }
  }

  void assertCompletesCorrectly(String jobId) {
    JobView job = awaitEnd(jobId);
    assertThat(job.getState()).as("%s", job.getFailure()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    workload.checkFinalResult(client.readRound(jobId, false));
  }

  /** Returns the memory estimate of the dataset. */
  long importDataset(JobSpec.Builder spec) {
    awaitEnd(submitJob(spec.clearAlgorithm().setDatasetName("stored")));
    return cluster
        .findLeader()
        .getState()
        .getDataset("stored")
        .getManifest()
        .getEstimate()
        .getMemoryBytes();
  }

  /** Leaves the stored blocks as the only source of the data, so that nothing can recompute it. */
  static void deleteInput(Workload source) {
    try {
      Files.deleteIfExists(Path.of(source.createSpec().getInput().getLocation()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void restartWorkers(int returningCount, long memoryBytes) {
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));
    for (var worker : cluster.listWorkers().subList(0, returningCount)) {
      worker.setMemoryBytes(memoryBytes);
      worker.startIfStopped();
    }
  }
}
