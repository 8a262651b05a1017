package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.StagedOutput;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recomputation never leaves a job worse off than waiting would. */
class RecomputeSafetyScenarioTest extends RecomputeScenario {
  @TempDir Path directory;

  @BeforeEach
  void startWorkers() {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderThatCannotRepeatItsJoinWaitsForTheHolders(boolean isUploaded) throws IOException {
    importDataset(workload.createSpec());
    InputSpec teleport = writeUniformValues(directory.resolve("teleport"));
    String jobId =
        awaitIteration(
            createStoredSpec(workload)
                .putVertexValues("teleport", isUploaded ? uploadInput(teleport) : teleport));
    Files.delete(directory.resolve("teleport"));

    List<WorkerSlot> holders = stopHolders(getRecord(jobId).getSource(), jobId, false);
    setSlowdown(1);
    simulator.runFor(Duration.ofSeconds(140));

    assertThat(getJob(jobId).getFailure().getMessage()).isEmpty();
    assertThat(getJob(jobId).getWaitReason())
        .contains(isUploaded ? "was uploaded" : "does not exist");
    holders.forEach(WorkerSlot::startIfStopped);
    assertCompletesCorrectly(jobId);
  }

  @Test
  void aReaderRepeatsItsJoinOnTheNewDataset() throws IOException {
    importDataset(workload.createSpec());
    InputSpec teleport = writeUniformValues(directory.resolve("teleport"));
    String jobId = awaitIteration(createStoredSpec(workload).putVertexValues("teleport", teleport));

    eraseAllDisks();
    setSlowdown(1);

    assertCompletesCorrectly(jobId);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aRunningJobIsRecomputedWithoutItsWarmStart(boolean isStored, boolean hasTeleport)
      throws IOException {
    JobSpec.Builder spec = workload.createSpec();
    if (isStored) {
      importDataset(spec);
      spec = createStoredSpec(workload);
    }
    if (hasTeleport) {
      spec.putVertexValues("teleport", writeUniformValues(directory.resolve("teleport")));
    }
    InputSpec warmStart = writeUniformValues(directory.resolve("ranks"));
    String jobId =
        awaitIteration(
            spec.putVertexValues("warm-start", isStored ? uploadInput(warmStart) : warmStart));
    Files.delete(directory.resolve("ranks"));

    eraseAllDisks();
    setSlowdown(1);

    assertCompletesCorrectly(jobId);
    assertThat(getJob(jobId).getSummary().getInputVersionsMap()).containsKey("warm-start");
  }

  @Test
  void aResultIsRecomputedWithoutItsWarmStart() throws IOException {
    InputSpec warmStart = writeUniformValues(directory.resolve("ranks"));
    String jobId = submitJob(workload.createSpec().putVertexValues("warm-start", warmStart));
    awaitEnd(jobId);
    Files.delete(directory.resolve("ranks"));

    eraseAllDisks();

    assertExportCompletes(jobId, directory);
    workload.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void aCancelledRecomputationIsRepeatedForTheJobThatNeedsIt() {
    importDataset(workload.createSpec());
    setSlowdown(500);
    String jobId = submitJob(createStoredSpec(workload));
    eraseAllDisks();
    simulator.runUntil(() -> !findRecomputation().isEmpty(), Duration.ofMinutes(1));

    String recomputingJobId = findRecomputation().getFirst().getId();
    assertThat(client.call(service -> service.cancelJob(recomputingJobId)).getState())
        .isEqualTo(JobState.JOB_STATE_CANCELLED);
    setSlowdown(1);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aResultIsNeverRecomputedFromALaterDatasetOfTheSameName() throws IOException {
    importDataset(workload.createSpec());
    String jobId = submitJob(createStoredSpec(workload));
    awaitEnd(jobId);
    eraseAllDisks();
    simulator.runFor(Duration.ofSeconds(15));
    client.call(service -> service.deleteDataset("stored", 0));
    cluster
        .listCoordinators()
        .forEach(coordinator -> coordinator.getProcess().setClockOffset(Duration.ofHours(-1)));
    changeInput();
    importDataset(workload.createSpec());

    assertThat(findExportFailure(jobId)).contains("dataset 'stored' was deleted");
  }

  @Test
  void theResultOfAnUploadIsNotRecomputedFromTheWorkersFiles() throws IOException {
    JobSpec.Builder spec = workload.createSpec();
    String jobId = submitJob(spec.setInput(uploadInput(spec.getInput())));
    awaitEnd(jobId);

    eraseAllDisks();

    assertThat(findExportFailure(jobId)).contains("the input was uploaded");
    assertThat(findRecomputation()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResultThatWasReadAfterTheBackupKeepsItsValues(boolean haveHoldersReported) {
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    simulator.runFor(Duration.ofSeconds(10));
    var backup = cluster.getConsensus().takeBackup();
    Manifest firstResult = client.readRound(jobId, false).manifest();
    List<WorkerSlot> holders = stopHolders(firstResult, jobId, false);
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().declareRestore(backup);
    cluster.listNodes().stream()
        .filter(node -> haveHoldersReported || !holders.contains(node))
        .forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
    holders.forEach(NodeSlot::losePower);

    try (StagedOutput staged = StagedOutput.create(directory.resolve("output").toString(), false)) {
      String exportId = submitExport(jobId, staged.getStagingLocation());
      simulator.runFor(Duration.ofSeconds(40));
      holders.forEach(NodeSlot::startIfStopped);

      assertThat(awaitEnd(exportId).getFailure().getMessage()).isEmpty();
    }
    assertThat(client.readRound(jobId, false).manifest()).isEqualTo(firstResult);
  }

  @Test
  void aRestoreFailsTheUnacceptedJobWhoseUploadsWereReleased() throws IOException {
    JobSpec.Builder spec = workload.createSpec();
    setSlowdown(50);
    String jobId = submitJob(spec.setInput(uploadInput(spec.getInput())));
    var backup = cluster.getConsensus().takeBackup();
    assertThat(getJob(jobId).getAccepted()).isFalse();
    assertCompletesCorrectly(jobId);

    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().declareRestore(backup);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);

    assertThat(awaitEnd(jobId).getFailure().getMessage()).contains("submit it again");
    spec.setInput(uploadInput(workload.createSpec().getInput()));
    assertCompletesCorrectly(submitJob(spec));
  }

  @ParameterizedTest
  @CsvSource({"rounds, 300", "tolerance, 1.2e-12"})
  void aResultIsRecomputedOnFewerWorkersWithATrueBound(String parameter, String value)
      throws IOException {
    String jobId = submitJob(workload.createSpec().putParameters(parameter, value));
    double firstBound = awaitEnd(jobId).getSummary().getMetricsOrThrow("errorBound");
    eraseAllDisks();
    simulator.runFor(Duration.ofSeconds(5));
    // Larger partitions have a larger rounding margin.
    cluster.listWorkers().subList(2, WORKER_COUNT).forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(15));

    ExportSpec export =
        createSharedExport(
            jobId, "{\"globalRounds\" : 1, \"errorBound\" : %s}".formatted(firstBound));
    // The second export is submitted after the replacement, with the status from before it.
    for (int exportIndex = 0; exportIndex < 2; exportIndex++) {
      JobView exported = awaitEnd(submitJob(JobSpec.newBuilder().setExport(export)));

      assertThat(exported.getFailure().getMessage()).isEmpty();
      double bound = getJob(jobId).getSummary().getMetricsOrThrow("errorBound");
      Manifest result = getRecord(jobId).getLastRound();
      assertThat(bound)
          .isEqualTo(Math.max(firstBound, result.getSummary().getMetricsOrThrow("errorBound")));
      assertThat(directory.resolve("output/job.json"))
          .content()
          .contains("\"errorBound\" : " + bound);
    }
  }

  @Test
  void anExportThatTheWorkersPublishRestartsOnTheRecomputedResult() {
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    setSlowdown(1000);
    String exportId =
        submitJob(
            JobSpec.newBuilder().setExport(createSharedExport(jobId, "{\"globalRounds\" : 1}")));
    runUntil(() -> getLastStage(exportId).isRunning());

    stopHolders(getRecord(jobId).getLastRound(), jobId, false);
    setSlowdown(1);

    assertThat(awaitEnd(exportId).getFailure().getMessage()).isEmpty();
    assertThat(findRecomputation()).hasSize(1);
    assertThat(directory.resolve("output/job.json")).exists();
  }

  @Test
  void aRecomputedResultGetsItsThirdCopy() {
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    eraseAllDisks();
    assertExportCompletes(jobId, directory);

    simulator.runFor(Duration.ofSeconds(20));

    assertThat(listHolderHosts(getRecord(jobId).getLastRound()))
        .isNotEmpty()
        .allMatch(hosts -> hosts.size() >= 3);
  }

  private ExportSpec createSharedExport(String jobId, String jobJson) {
    return ExportSpec.newBuilder()
        .setSourceJobId(jobId)
        .setLocation(directory.resolve("output").toString())
        .putOptions(ExportOptions.PUBLISH_SHARED, "true")
        .putOptions(ExportOptions.OVERWRITE, "true")
        .putOptions(ExportOptions.JOB_JSON, jobJson)
        .build();
  }

  private String findExportFailure(String jobId) {
    try (StagedOutput staged = StagedOutput.create(directory.resolve("output").toString(), false)) {
      return exportResult(jobId, staged.getStagingLocation()).getFailure().getMessage();
    }
  }
}
