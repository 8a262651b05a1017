package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobState;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.Grid;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.dataset.IterationMemory;
import io.stagger.worker.dataset.StoredGraphMetadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each worker's share of a graph fits in its memory. */
class GraphMemoryScenarioTest extends ShortageScenario {
  private static final int SITE_SIZE = 10;

  @TempDir private Path directory;

  @Test
  void aSkewedGraphFitsOnEachWorkerAlsoAfterALoss() throws IOException {
    startCluster(4, LARGE_MEMORY_BYTES);
    long memoryBytes = importGraph(100, 2000, 8000) * 2 / 5;
    resizeWorkers(memoryBytes);

    String jobId = submitStoredJob();

    JobStage stage = awaitIteration(jobId);
    Grid grid = stage.getAssignment().getGrid();
    StoredGraphMetadata graph =
        StoredGraphMetadata.decode(stage.getSource().getMetadata().asReadOnlyByteBuffer());
    for (int lostSlot = -1; lostSlot < 4; lostSlot++) {
      long[] heapBytes = new long[4];
      for (int unit = 0; unit < graph.getUnitCount(); unit++) {
        int home = grid.getHomeSlots(unit);
        heapBytes[home == lostSlot ? grid.getStandbySlots(unit) : home] +=
            IterationMemory.estimateHeapBytes(graph.getUnitVertexCount(unit), 0);
      }
      assertThat(Arrays.stream(heapBytes))
          .as("without slot %d", lostSlot)
          .allMatch(byteCount -> byteCount <= memoryBytes);
    }
    assertCompletes(jobId);
  }

  @Test
  void vertexValuesCountInAdmission() throws IOException {
    startCluster(4, LARGE_MEMORY_BYTES);
    resizeWorkers(importGraph(0, 0, 8000) * 105 / 300);
    InputSpec values =
        InputSpec.newBuilder()
            .setLocation(Files.writeString(directory.resolve("values.txt"), "1 1\n").toString())
            .build();

    assertThat(awaitRefusal(createStoredSpec(workload).putVertexValues("teleport", values)))
        .hasMessageContaining("after the loss of one failure domain");
    assertCompletes(submitStoredJob());
  }

  @Test
  void aJobIsRefusedIfTheOnlyOtherDomainCannotKeepItsStandbys() throws IOException {
    startCluster(2, LARGE_MEMORY_BYTES);
    restartWorker(cluster.listWorkers().getLast(), importGraph(0, 0, 8000) / 50);
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(awaitRefusal(createStoredSpec(workload))).hasMessageContaining("of it on worker-1");
  }

  @Test
  void aSmallThirdWorkerDoesNotMakeAdmissionRefuseAJob() throws IOException {
    startCluster(3, LARGE_MEMORY_BYTES);
    restartWorker(cluster.listWorkers().getLast(), importGraph(0, 0, 8000) / 50);
    simulator.runFor(Duration.ofSeconds(3));

    assertCompletes(submitStoredJob());
  }

  @Test
  void aJobRunsWithoutAWorkerWhoseBlocksFitNeitherOnDiskNorInMemory() throws IOException {
    startCluster(3, LARGE_MEMORY_BYTES);
    WorkerSlot fullWorker = cluster.listWorkers().getLast();
    setFreeBytes(fullWorker, 0);
    importGraph(100, 2000, 0);
    String smallJobId = submitStoredJob();
    assertThat(awaitIteration(smallJobId).listLiveWorkers()).hasSize(3);
    assertCompletes(smallJobId);
    resizeWorkers(64 << 10);

    String jobId = submitStoredJob();

    assertThat(awaitIteration(jobId).listLiveWorkers())
        .extracting(WorkerInfo::getNodeId)
        .containsExactly("worker-0", "worker-1");
    assertCompletes(jobId);
  }

  /** Imports a dense core, followed by vertices with one edge, and returns the memory estimate. */
  private long importGraph(int coreCount, int coreDegree, int leafCount) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int source = 0; source < coreCount + leafCount; source++) {
      for (int edge = 0; edge < (source < coreCount ? coreDegree : 1); edge++) {
        text.append(source).append(' ').append(source - source % SITE_SIZE + edge % SITE_SIZE);
        text.append('\n');
      }
    }
    Path file = Files.writeString(directory.resolve("graph.txt"), text);
    JobSpec.Builder spec =
        workload
            .createSpec()
            .clearAlgorithm()
            .setDatasetName("stored")
            .setIdempotencyKey("import")
            .setInput(InputSpec.newBuilder().setLocation(file.toString()));
    assertCompletes(client.call(service -> service.submitJob(spec.build())).getId());
    return cluster
        .findLeader()
        .getState()
        .getDataset("stored")
        .getManifest()
        .getEstimate()
        .getMemoryBytes();
  }

  private void resizeWorkers(long memoryBytes) {
    restartWorkers(cluster.listWorkers().size(), memoryBytes);
    simulator.runFor(Duration.ofSeconds(3));
  }

  private String submitStoredJob() {
    return submitJob(createStoredSpec(workload));
  }

  private Throwable awaitRefusal(JobSpec.Builder spec) {
    var submission = cluster.findLeader().getService().submitJob(spec.build());
    simulator.runUntil(submission::isDone, Duration.ofMinutes(1));
    return submission.exceptionNow();
  }

  private JobStage awaitIteration(String jobId) {
    simulator.runUntil(() -> getLastStage(jobId).isRunning(), Duration.ofMinutes(1));
    return getLastStage(jobId);
  }

  private void assertCompletes(String jobId) {
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }
}
