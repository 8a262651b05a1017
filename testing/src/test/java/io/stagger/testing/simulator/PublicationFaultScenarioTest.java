package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.ExportOptions;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random crashes, pauses and cancellations interrupt the publications at one path. */
class PublicationFaultScenarioTest extends CoordinatorScenario {
  private static final int HOST_COUNT = 3;

  @TempDir Path root;
  private MachineLocalDirectory disks;
  private JobView job;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void theDirectoriesConvergeToTheWholeRecordedGeneration(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    startCluster(HOST_COUNT * random.nextInt(1, 3), HOST_COUNT, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    job = awaitEnd(submitJob(workload.createSpec()));
    awaitEnd(submitExport());

    for (int trial = 0; trial < 5; trial++) {
      String exportId = submitExport();
      simulator.runUntil(
          () ->
              cluster.findLeader().getState().getJobs().listRunningStages().stream()
                  .anyMatch(stage -> stage.getRecord().hasCheckpoint()),
          Duration.ofSeconds(30));
      simulator.runFor(Duration.ofNanos(random.nextLong(25_000_000)));
      for (WorkerSlot worker : cluster.listWorkers()) {
        switch (random.nextInt(3)) {
          case 0 -> worker.losePower();
          case 1 -> worker.getProcess().pause();
          default -> {}
        }
      }
      simulator.runFor(Duration.ofMillis(random.nextInt(12_000)));
      if (random.nextBoolean()) {
        cancelIfPermitted(exportId);
      }
      cluster.listWorkers().forEach(worker -> worker.getProcess().resume());
      cluster.listWorkers().forEach(NodeSlot::startIfStopped);
      assertThat(awaitEnd(exportId).getFailure().getMessage()).isEmpty();
      simulator.runFor(Duration.ofSeconds(10));

      assertOnlyRecordedGeneration();
    }
  }

  private void cancelIfPermitted(String exportId) {
    try {
      client.call(service -> service.cancelJob(exportId));
    } catch (StaggerException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.CONFLICT);
    }
  }

  private void assertOnlyRecordedGeneration() throws IOException {
    Path output = disks.getPath().resolve("out");
    long generation =
        cluster
            .findLeader()
            .getState()
            .getOutputs()
            .getCatalog()
            .findOutput(List.of(output.toString()))
            .orElseThrow()
            .output()
            .getGeneration();
    List<String> rows = new ArrayList<>();
    for (int host = 0; host < HOST_COUNT; host++) {
      assertThat(disks.mountHost("host-" + host).toFile().list()).isSubsetOf("out");
      if (Files.exists(output)) {
        assertThat(output.resolve("_GENERATION")).hasContent(Long.toString(generation));
        try (Stream<Path> parts = Files.list(output.resolve("ranks"))) {
          for (Path part : parts.toList()) {
            rows.addAll(Files.readAllLines(part));
          }
        }
      }
    }
    assertThat(rows)
        .doesNotHaveDuplicates()
        .hasSize((int) job.getSummary().getMetricsOrThrow("vertexCount"));
  }

  private String submitExport() {
    return submitJob(
        JobSpec.newBuilder()
            .setExport(
                ExportSpec.newBuilder()
                    .setSourceJobId(job.getId())
                    .setLocation(disks.getPath().resolve("out").toString())
                    .putOptions(ExportOptions.OVERWRITE, "true")
                    .putOptions(ExportOptions.ON_WORKERS, "true")));
  }
}
