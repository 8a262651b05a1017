package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.StagedOutput;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AbsentHostScenarioTest extends CoordinatorScenario {
  @Test
  void anImportRestartsWithoutAPausedMemberBeforeItIsDeclaredDown() {
    startCluster(8, 4, 1L << 32);
    cluster.listWorkers().get(3).getProcess().pause();

    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);

    assertThat(client.call(ClusterService::getCluster).getWorkersList())
        .noneMatch(worker -> worker.getState() == WorkerState.WORKER_STATE_DOWN);
    assertCompletesCorrectly(jobId);
  }

  @Test
  void anImportOfSharedInputRestartsWithoutAPausedHost() {
    startCluster(4, 1L << 32);
    cluster.listWorkers().get(3).getProcess().pause();

    String jobId = submitJob(workload.createSpec());

    assertThat(awaitDuration(jobId)).isLessThan(Duration.ofSeconds(2));
    assertCompletesCorrectly(jobId);
  }

  @Test
  void anImportWaitsForAPausedHostThatMayHoldShards(@TempDir Path shards) throws IOException {
    startCluster(4, 1L << 32);
    cluster.listWorkers().get(3).getProcess().pause();
    String jobId = submitOnDirectory(shards);

    simulator.runFor(Duration.ofSeconds(60));
    assertThat(client.call(service -> service.getJob(jobId)).getWaitReason())
        .contains("no worker answers in [host-3]");
    // Simulated hosts share one file system, so the paused host's shard appears when it resumes.
    Files.copy(Path.of(workload.createSpec().getInput().getLocation()), shards.resolve("part-3"));
    cluster.listWorkers().get(3).getProcess().resume();

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aJobIsRefusedOnceAHostThatMayHoldShardsHasBeenDownForTwoMinutes(@TempDir Path shards) {
    startCluster(4, 1L << 32);
    cluster.listWorkers().get(3).losePower();

    String jobId = submitOnDirectory(shards);

    assertThat(awaitDuration(jobId)).isCloseTo(Duration.ofMinutes(2), Duration.ofMillis(200));
    assertThat(awaitEnd(jobId).getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
    assertThat(awaitDuration(submitOnDirectory(shards))).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aJobThatFitsOnlyWithAPausedWorkerWaitsForIt() {
    startCluster(4, 1L << 32);
    // Three workers hold the job, and the fourth is the room for a lost one.
    restartWorkers(4, importDataset(workload.createSpec()) * 35 / 100);
    simulator.runFor(Duration.ofSeconds(3));
    cluster.listWorkers().get(3).getProcess().pause();
    String jobId = submitJob(workload.createSpec());

    simulator.runFor(Duration.ofSeconds(6));
    cluster.listWorkers().get(3).getProcess().resume();

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aLargeImportRestartsWithAWorkerThatReturnsEarly(@TempDir Path directory) throws IOException {
    Path input =
        Files.copy(
            Path.of(workload.createSpec().getInput().getLocation()), directory.resolve("edges"));
    // Comments raise the job's estimate without adding edges.
    Files.writeString(input, ("#".repeat(999) + "\n").repeat(64_000), StandardOpenOption.APPEND);
    startCluster(6, 1L << 32);
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(30));
    List<WorkerSlot> paused = cluster.listWorkers().subList(2, 6);
    paused.forEach(worker -> worker.getProcess().pause());
    String jobId = submitOnDirectory(directory);
    while (client.call(service -> service.getJob(jobId)).getStages(0).getAttemptCount() < 2) {
      client.sleep(Duration.ofMillis(20), () -> "waiting for the restart");
    }

    paused.forEach(worker -> worker.getProcess().resume());

    assertCompletesCorrectly(jobId);
    assertThat(awaitEnd(jobId).getStages(0).getAttemptCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 1000", "true, 1000, 100", "false, 0, 1000", "false, 1000, 100"})
  void anExportDoesNotWaitForAPausedHost(
      String onWorkers, int pausedMillis, int maxExportMillis, @TempDir Path directory)
      throws IOException {
    startCluster(6, 3, 1L << 32);
    JobView job = awaitEnd(submitJob(workload.createSpec()));
    cluster.listWorkers().stream()
        .filter(worker -> worker.getHost().equals("host-0"))
        .forEach(worker -> worker.getProcess().pause());
    simulator.runFor(Duration.ofMillis(pausedMillis));
    Path output = directory.resolve("out");

    try (StagedOutput staged = StagedOutput.create(output.toString(), false)) {
      ExportSpec.Builder export =
          ExportSpec.newBuilder()
              .setSourceJobId(job.getId())
              .putOptions("on-workers", onWorkers)
              .setLocation(
                  onWorkers.equals("true") ? output.toString() : staged.getStagingLocation());
      assertThat(awaitDuration(submitJob(JobSpec.newBuilder().setExport(export))))
          .isLessThan(Duration.ofMillis(maxExportMillis));
      if (onWorkers.equals("false")) {
        staged.publish(new byte[0]);
      }
    }

    List<String> rows = new ArrayList<>();
    try (Stream<Path> parts = Files.list(output.resolve("ranks"))) {
      for (Path part : parts.toList()) {
        rows.addAll(Files.readAllLines(part));
      }
    }
    assertThat(rows)
        .doesNotHaveDuplicates()
        .hasSize((int) job.getSummary().getMetricsOrThrow("vertexCount"));
  }

  @Test
  void aCancelledExportOnWorkersLeavesNoStagingDirectory(@TempDir Path directory) {
    startCluster(4, 1L << 32);
    String exportId =
        submitExportOnWorkers(awaitEnd(submitJob(workload.createSpec())), directory.resolve("out"));
    simulator.runUntil(
        () -> Objects.requireNonNull(directory.toFile().list()).length > 0, Duration.ofSeconds(1));
    cluster.listWorkers().forEach(worker -> worker.getProcess().pause());
    client.call(service -> service.cancelJob(exportId));
    assertThat(directory).isDirectoryContaining("glob:**/.stagger-staging-*");

    cluster.listWorkers().forEach(worker -> worker.getProcess().resume());
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void anExportWithoutAHostLearnsOnlyOfTheOutputAtItsPath(@TempDir Path directory)
      throws IOException {
    startCluster(4, 1L << 32);
    JobView job = awaitEnd(submitJob(workload.createSpec()));
    awaitEnd(submitExportOnWorkers(job, directory.resolve("first")));
    awaitEnd(submitExportOnWorkers(job, directory.resolve("second")));
    cluster.listWorkers().get(3).losePower();
    simulator.runFor(Duration.ofSeconds(4));

    submitExportOnWorkers(job, directory.resolve("second"));
    ClusterState state = cluster.findLeader().getState();
    simulator.runUntil(() -> !state.getJobs().listRunningStages().isEmpty(), Duration.ofSeconds(1));

    assertThat(
            state
                .getJobs()
                .listRunningStages()
                .getFirst()
                .getAssignment()
                .getPublishedPathHashesList())
        .containsExactly(OutputGenerations.computePathHash(directory.resolve("second").toString()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutputIsReplacedWithoutAHostThatDeletesItsStalePartsOnReturn(
      boolean isKilled, @TempDir Path directory) throws IOException {
    startCluster(4, 1L << 32);
    var disks = new MachineLocalDirectory(directory, cluster);
    Path output = disks.getPath().resolve("out");
    JobView job = awaitEnd(submitJob(workload.createSpec()));
    awaitEnd(submitExportOnWorkers(job, output));
    WorkerSlot absent = cluster.listWorkers().get(3);
    if (isKilled) {
      absent.losePower();
    } else {
      absent.getProcess().pause();
    }

    assertThat(awaitEnd(submitExportOnWorkers(job, output)).hasFailure()).isFalse();
    assertThat(disks.mountHost("host-3").resolve("out")).exists();
    if (isKilled) {
      absent.startIfStopped();
    } else {
      absent.getProcess().resume();
    }
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(disks.mountHost("host-3")).isEmptyDirectory();
    List<String> rows = new ArrayList<>();
    for (int host = 0; host < 3; host++) {
      try (Stream<Path> paths = Files.walk(disks.mountHost("host-" + host))) {
        for (Path part : paths.filter(path -> path.toString().endsWith(".tsv")).toList()) {
          rows.addAll(Files.readAllLines(part));
        }
      }
    }
    assertThat(rows)
        .doesNotHaveDuplicates()
        .hasSize((int) job.getSummary().getMetricsOrThrow("vertexCount"));
  }

  private String submitExportOnWorkers(JobView job, Path output) {
    return submitJob(
        JobSpec.newBuilder()
            .setExport(
                ExportSpec.newBuilder()
                    .setSourceJobId(job.getId())
                    .setLocation(output.toString())
                    .putOptions(ExportOptions.OVERWRITE, "true")
                    .putOptions(ExportOptions.JOB_JSON, "{\"globalRounds\": 1}")
                    .putOptions(ExportOptions.ON_WORKERS, "true")));
  }

  private String submitOnDirectory(Path directory) {
    return submitJob(
        workload.createSpec().setInput(InputSpec.newBuilder().setLocation(directory.toString())));
  }

  private Duration awaitDuration(String jobId) {
    JobView job = awaitEnd(jobId);
    return Duration.ofMillis(job.getEndMillis() - job.getSubmitMillis());
  }
}
