package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.coordinator.proto.WorkerView;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.StagedOutput;
import io.stagger.simulation.Simulator;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.Failure;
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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorScenarioTest {
  private final Simulator simulator = new Simulator(7);
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private PageRankWorkload workload;

  @BeforeEach
  void createWorkload(@TempDir Path directory) throws IOException {
    workload = new PageRankWorkload(directory, simulator.createRandom());
  }

  @Test
  void refusesWithinSecondsAndCountsTheFailureDomainsThatAnswer() {
    startCluster(3, 1L << 32);
    cluster.listWorkers().stream().skip(1).forEach(worker -> worker.getProcess().pause());

    CompletableFuture<JobView> reply =
        cluster.findLeader().getService().submitJob(workload.createSpec().build());
    simulator.runUntil(reply::isDone, Duration.ofSeconds(4));

    assertThat(reply.exceptionNow()).hasMessageContaining("needs 2 failure domains, but 1 answer");
    assertThat(client.call(ClusterService::listJobs)).isEmpty();
  }

  @Test
  void refusesAJobThatCannotFitWithTheNumbers() {
    startCluster(2, 100);

    JobView job = awaitEnd(submitJob(workload.createSpec()));

    assertThat(job.getAccepted()).isFalse();
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
    assertThat(job.getFailure().getMessage())
        .containsPattern("needs about \\S+ MiB of memory, but its 2 workers have");
  }

  @Test
  void jobsWhoseModelsDoNotFitTogetherRunInTurn(@TempDir Path directory) throws IOException {
    startCluster(2, 1 << 20);
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(100));
    var kMeans = new KMeansWorkload(directory, simulator.createRandom());

    List<String> jobIds = Stream.generate(() -> submitJob(kMeans.createSpec())).limit(4).toList();
    List<JobView> jobs = jobIds.stream().map(this::awaitEnd).toList();

    assertThat(jobs).allMatch(job -> job.getState() == JobState.JOB_STATE_COMPLETE);
    assertThat(jobs).extracting(job -> job.getStages(1).getAttemptCount()).containsOnly(1, 2);
  }

  @Test
  void aJobIsNotAcceptedBeforeItsVertexValuesAreRead() {
    startCluster(2, 1L << 32);
    awaitEnd(submitOnDataset());
    InputSpec edges = workload.createSpec().getInput();
    InputSpec missing = edges.toBuilder().setLocation(edges.getLocation() + "/missing").build();

    for (JobSpec.Builder spec :
        List.of(
            workload.createSpec(), workload.createSpec().clearInput().setDatasetName("links"))) {
      JobView job = awaitEnd(submitJob(spec.putVertexValues("teleport", missing)));

      assertThat(job.getFailure().getMessage()).contains("/missing");
      assertThat(job.getAccepted()).isFalse();
    }
  }

  @Test
  void anAcceptedJobWaitsOutAnOutage() {
    startCluster(4, 1L << 32);
    String jobId = submitOnDataset();
    cluster.listWorkers().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofMinutes(2));
    assertThat(client.call(service -> service.getJob(jobId)).getWaitReason())
        .contains("but 0 answer");

    cluster.listWorkers().forEach(NodeSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aJobFailsAndNamesTheBlockWhoseCopiesAreAllGone() {
    startCluster(2, 1L << 32);
    String jobId = submitOnDataset();
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
    }

    Failure failure = awaitEnd(jobId).getFailure();

    assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_DATA_LOST);
    assertThat(failure.getMessage()).containsPattern("every copy of block [0-9_]+ is lost");
  }

  @Test
  void drainedWorkersLeaveWithoutLosingData() {
    startCluster(5, 1L << 32);
    String jobId = submitOnDataset();
    assertThatThrownBy(() -> client.call(service -> service.removeWorker("worker-0")))
        .hasMessageContaining("not drained");

    for (int index = 0; index < 3; index++) {
      String nodeId = "worker-" + index;
      client.call(service -> service.drainWorker(nodeId));
      while (client.call(ClusterService::getCluster).getWorkers(0).getState()
          != WorkerState.WORKER_STATE_DRAINED) {
        client.sleep(Duration.ofMillis(200), () -> "draining " + nodeId);
      }
      cluster.listWorkers().get(index).losePower();
      client.call(service -> service.removeWorker(nodeId));
    }

    assertCompletesCorrectly(jobId);
    assertThat(client.call(ClusterService::getCluster).getUnderReplicatedBlockCount()).isZero();
  }

  @Test
  void aResultGetsAThirdCopyAndDeletionFreesEveryDisk() {
    startCluster(4, 1L << 32);
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    simulator.runFor(Duration.ofSeconds(10));
    ClusterView view = client.call(ClusterService::getCluster);
    assertThat(view.getWorkersList().stream().mapToLong(WorkerView::getBlockCount).sum())
        .isEqualTo(3 * view.getBlockCount())
        .isPositive();

    client.call(service -> service.deleteJob(jobId));
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(
            cluster.listWorkers().stream().flatMap(worker -> worker.getDisk().listFiles().stream()))
        .noneMatch(name -> name.endsWith(".block"));
  }

  @Test
  void retentionDropsOnlyResultsThatWereExported() {
    startCluster(2, 1L << 32);
    String unexportedId = submitJob(workload.createSpec());
    List<String> exportedIds = new ArrayList<>();
    for (int index = 0; index < 22; index++) {
      exportedIds.add(submitJob(workload.createSpec()));
      assertCompletesCorrectly(exportedIds.getLast());
    }

    assertThatThrownBy(() -> client.readRound(exportedIds.getFirst(), false))
        .hasMessageContaining("expired");
    assertCompletesCorrectly(exportedIds.get(2));
    assertCompletesCorrectly(unexportedId);
  }

  @Test
  void retentionKeepsAResultThatIsBeingExportedAgain() {
    startCluster(2, 1L << 32);
    String jobId = submitJob(workload.createSpec());
    assertCompletesCorrectly(jobId);
    client.call(service -> service.openResult(jobId, false));

    for (int index = 0; index < 22; index++) {
      assertCompletesCorrectly(submitJob(workload.createSpec()));
    }

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aKeyAttachesToItsJobAndRejectsOtherParameters() {
    startCluster(2, 1L << 32);
    JobSpec.Builder spec = workload.createSpec().setIdempotencyKey("nightly");
    String jobId = submitJob(spec);

    assertThat(submitJob(spec)).isEqualTo(jobId);
    assertThatThrownBy(() -> submitJob(spec.putParameters("damping", "0.5")))
        .hasMessageContaining("other inputs or parameters");
  }

  @Test
  void aDeadlineOrACancellationEndsTheJobAndKeepsNoBlock() {
    startCluster(2, 1L << 32);
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(1_000));
    String lateId = submitJob(workload.createSpec().setDeadlineMillis(2_000));
    String cancelledId = submitJob(workload.createSpec());

    assertThat(client.call(service -> service.cancelJob(cancelledId)).getState())
        .isEqualTo(JobState.JOB_STATE_CANCELLED);
    assertThat(awaitEnd(lateId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED);
    assertThat(client.call(ClusterService::getCluster).getBlockCount()).isZero();
  }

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
  void aJobThatFitsOnlyWithAPausedWorkerWaitsForIt() throws IOException {
    long inputBytes = Files.size(Path.of(workload.createSpec().getInput().getLocation()));
    startCluster(4, inputBytes * 6 / 10);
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
  void anExportWithoutAHostLearnsThePathsOfEarlierOutputs(@TempDir Path directory) {
    startCluster(4, 1L << 32);
    JobView job = awaitEnd(submitJob(workload.createSpec()));
    awaitEnd(submitExportOnWorkers(job, directory.resolve("first")));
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
                .getOutputPathHashesList())
        .hasSize(1)
        .isEqualTo(
            ClusterState.fromSnapshot(state.toSnapshot()).toSnapshot().getOutputPathHashesList());
  }

  private String submitExportOnWorkers(JobView job, Path output) {
    return submitJob(
        JobSpec.newBuilder()
            .setExport(
                ExportSpec.newBuilder()
                    .setSourceJobId(job.getId())
                    .setLocation(output.toString())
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

  private void startCluster(int workerCount, long memoryBytes) {
    startCluster(workerCount, workerCount, memoryBytes);
  }

  private void startCluster(int workerCount, int hostCount, long memoryBytes) {
    cluster =
        new SimulatedCluster(
            simulator,
            _ ->
                new SimulatedCluster.Shape(
                    CoordinatorSettings.DEFAULT, hostCount, workerCount, memoryBytes),
            _ -> {});
    client = new SimulatedClient(simulator, cluster);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
  }

  private String submitJob(JobSpec.Builder spec) {
    if (spec.getIdempotencyKey().isEmpty()) {
      spec.setIdempotencyKey("key-" + simulator.getEventCount());
    }
    return client
        .call(service -> service.submitJob(spec.putTuning("partitions-per-worker", "2").build()))
        .getId();
  }

  private String submitOnDataset() {
    awaitEnd(submitJob(workload.createSpec().clearAlgorithm().setDatasetName("links")));
    return submitJob(workload.createSpec().clearInput().setDatasetName("links"));
  }

  private JobView awaitEnd(String jobId) {
    while (true) {
      JobView job = client.call(service -> service.awaitJob(jobId, Duration.ofSeconds(1)));
      if (job.getEndMillis() > 0) {
        return job;
      }
      client.sleep(Duration.ofMillis(10), job::toString);
    }
  }

  private void assertCompletesCorrectly(String jobId) {
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    workload.checkFinalResult(client.readRound(jobId, false));
  }
}
