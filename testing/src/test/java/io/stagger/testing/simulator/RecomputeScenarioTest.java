package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.ResultLease;
import io.stagger.formats.output.StagedOutput;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every holder of a block is gone, and the job computes the block again from its input. */
class RecomputeScenarioTest extends RecomputeScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pageRankImportsItsGraphAgain(boolean returnsEmpty) {
    String jobId = startIteration(workload.createSpec());

    stopHolders(getDataset(jobId), jobId, returnsEmpty);
    setSlowdown(1);

    assertCompletesCorrectly(jobId);
    assertThat(getJob(jobId).getStages(0).getAttemptCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void kMeansImportsItsPointsAgain(boolean returnsEmpty) {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    String jobId = awaitIteration(attachCentroids(kMeans.createSpec()));

    stopHolders(getDataset(jobId), jobId, returnsEmpty);
    setSlowdown(1);

    assertThat(awaitEnd(jobId).getFailure().getMessage()).isEmpty();
    kMeans.checkFinalResult(client.readRound(jobId, false));
    assertThat(getJob(jobId).getStages(0).getAttemptCount()).isEqualTo(2);
  }

  @Test
  void anAttachmentOutlastsTheWorkersThatReceivedItsUpload() {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    JobSpec.Builder spec = attachCentroids(kMeans.createSpec());
    List<String> uploadHosts =
        cluster
            .findLeader()
            .getState()
            .getBlocks()
            .listLiveHolders(spec.getAttachmentsOrThrow("init"))
            .stream()
            .map(WorkerInfo::getHost)
            .toList();
    String jobId = awaitIteration(spec);
    simulator.runFor(Duration.ofMillis(500));
    assertThat(getLastStage(jobId).isFinished()).isFalse();

    cluster.listWorkers().stream()
        .filter(worker -> uploadHosts.contains(worker.getHost()))
        .forEach(WorkerSlot::losePower);
    cluster.listWorkers().stream()
        .filter(worker -> worker.getProcess().isAlive())
        .forEach(worker -> restartWorker(worker, LARGE_MEMORY_BYTES));
    setSlowdown(1);

    assertThat(awaitEnd(jobId).getFailure().getMessage()).isEmpty();
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void aChangedInputMakesTheJobWaitForTheHolders() throws IOException {
    String jobId = startIteration(workload.createSpec());
    changeInput();

    List<WorkerSlot> holders = stopHolders(getDataset(jobId), jobId, false);
    setSlowdown(1);
    simulator.runFor(Duration.ofSeconds(25));

    assertThat(getJob(jobId).getWaitReason())
        .contains("only on workers that do not answer", "the files of 'input' have changed");
    holders.forEach(WorkerSlot::startIfStopped);
    assertCompletesCorrectly(jobId);
  }

  @Test
  void aChangedInputFailsTheJobIfTheDisksAreLost() throws IOException {
    String jobId = startIteration(workload.createSpec());
    changeInput();

    stopHolders(getDataset(jobId), jobId, true);
    setSlowdown(1);

    JobView job = awaitEnd(jobId);
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_DATA_LOST);
    assertThat(job.getFailure().getMessage())
        .contains("every copy of block", "the files of 'input' have changed");
  }

  @Test
  void holdersThatReturnEndTheRecomputation() {
    String jobId = startIteration(workload.createSpec());
    Manifest dataset = getDataset(jobId);
    List<WorkerSlot> holders = stopHolders(dataset, jobId, false);
    runUntil(() -> getRecord(jobId).getEarlierStagesCount() > 0);

    holders.forEach(WorkerSlot::startIfStopped);
    runUntil(() -> getRecord(jobId).getEarlierStagesCount() == 0);

    assertThat(getDataset(jobId)).isEqualTo(dataset);
    setSlowdown(1);
    assertCompletesCorrectly(jobId);
  }

  @Test
  void aResultThatIsLostBeforeCompletionIsComputedAgain() {
    String jobId = startIteration(workload.createSpec());
    setSlowdown(1);
    simulator.runUntil(() -> getLastStage(jobId).isFinished(), Duration.ofMinutes(2));

    stopHolders(getLastStage(jobId).getRecord().getResult(), jobId, true);

    assertCompletesCorrectly(jobId);
    assertThat(getJob(jobId).getStages(1).getAttemptCount()).isGreaterThan(1);
  }

  @Test
  void anExportRecomputesALostResult(@TempDir Path directory) throws IOException {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    String jobId = submitJob(attachCentroids(kMeans.createSpec()));
    awaitEnd(jobId);
    // The upload's lease expires, so that only the job's record keeps the attachment.
    simulator.runFor(Duration.ofMinutes(3));
    stopHolders(getRecord(jobId).getLastRound(), jobId, true);

    Path output = directory.resolve("output");
    try (StagedOutput staged = StagedOutput.create(output.toString(), false)) {
      assertThat(exportResult(jobId, staged.getStagingLocation()).getState())
          .isEqualTo(JobState.JOB_STATE_COMPLETE);
      staged.publish(
          "{\"%s\": 1}".formatted(StagedOutput.JOB_FILE_FIELD).getBytes(StandardCharsets.UTF_8));
    }

    kMeans.checkExportedResult(output);
    assertThat(getJob(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void anExportNeverRecomputesFromAChangedInput(@TempDir Path directory) throws IOException {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    changeInput();
    stopHolders(getRecord(jobId).getLastRound(), jobId, true);

    try (StagedOutput staged = StagedOutput.create(directory.resolve("output").toString(), false)) {
      JobView export = exportResult(jobId, staged.getStagingLocation());

      assertThat(export.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_DATA_LOST);
      assertThat(export.getFailure().getMessage()).contains("the files of 'input' have changed");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoredDatasetIsImportedAgainForTheJobsThatFillTheQueue(boolean returnsEmpty) {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());
    setSlowdown(500);
    List<String> jobIds =
        Stream.generate(() -> submitJob(createStoredSpec(workload))).limit(5).toList();

    stopHolders(getRecord(jobIds.getFirst()).getSource(), jobIds.getFirst(), returnsEmpty);
    setSlowdown(1);

    jobIds.forEach(this::assertCompletesCorrectly);
    assertCompletesCorrectly(submitJob(createStoredSpec(workload)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportThatHasStartedNeverWritesTheRecomputedResult(
      boolean returnsEmpty, @TempDir Path directory) {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    try (StagedOutput staged = StagedOutput.create(directory.resolve("output").toString(), false)) {
      setSlowdown(1000);
      String exportId =
          submitJob(
              JobSpec.newBuilder()
                  .setExport(
                      ExportSpec.newBuilder()
                          .setSourceJobId(jobId)
                          .setLocation(staged.getStagingLocation())));
      runUntil(() -> getLastStage(exportId).isRunning());
      stopHolders(getRecord(jobId).getLastRound(), jobId, returnsEmpty);
      setSlowdown(1);

      assertThat(awaitEnd(exportId).getFailure().getMessage()).contains("export it again");
    }
    workload.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void aRecomputedResultMeetsTheFirstBoundHoweverLowItIs(@TempDir Path directory) {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    String jobId = submitJob(workload.createSpec().putParameters("tolerance", "5e-11"));
    double errorBound = awaitEnd(jobId).getSummary().getMetricsOrThrow("errorBound");
    stopHolders(getRecord(jobId).getLastRound(), jobId, true);

    try (StagedOutput staged = StagedOutput.create(directory.resolve("output").toString(), false)) {
      submitExport(jobId, staged.getStagingLocation());
      runUntil(() -> !findRecomputation().isEmpty());
    }

    assertThat(findRecomputation().getFirst().getSpec().getParametersMap())
        .containsEntry("tolerance", Double.toString(errorBound));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResultThatAClientMayHaveSeenIsNotRecomputed(boolean usesLease, @TempDir Path directory) {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    try (StagedOutput staged = StagedOutput.create(directory.resolve("output").toString(), false)) {
      if (usesLease) {
        long leaseId = client.call(service -> service.openResult(jobId, false)).getLeaseId();
        client.call(service -> service.readResultBlock(leaseId, 0));
        client.call(service -> service.closeLease(leaseId, false));
      } else {
        awaitEnd(
            submitJob(
                JobSpec.newBuilder()
                    .setExport(
                        ExportSpec.newBuilder()
                            .setSourceJobId(jobId)
                            .setLocation(staged.getStagingLocation())
                            .setStaged(true))));
      }
      stopHolders(getRecord(jobId).getLastRound(), jobId, true);

      assertThat(exportResult(jobId, staged.getStagingLocation()).getFailure().getMessage())
          .contains("every read of a job has the same values");
    }
  }

  @Test
  void aLeaseThatServedNoBlockPreventsNoRecomputation(@TempDir Path directory) {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    List<WorkerSlot> holders = stopHolders(getRecord(jobId).getLastRound(), jobId, false);
    long leaseId = client.call(service -> service.openResult(jobId, false)).getLeaseId();
    client.call(service -> service.closeLease(leaseId, false));
    holders.forEach(holder -> holder.replaceDisk(new SimulatedDisk()));
    holders.forEach(WorkerSlot::startIfStopped);

    assertExportCompletes(jobId, directory);
  }

  @Test
  void aResultIsRecomputedAlthoughItsDatasetIsLostToo(@TempDir Path directory) {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());
    String jobId = submitJob(createStoredSpec(workload));
    awaitEnd(jobId);
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
    }
    cluster.listWorkers().forEach(WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));

    assertExportCompletes(jobId, directory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaseServesNoBlockOfAResultThatIsIncompleteOrReplaced(
      boolean latestRound, @TempDir Path directory) {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    ResultLease lease = client.call(service -> service.openResult(jobId, latestRound));
    stopHolders(lease.getManifest(), jobId, true);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listHolderHosts(lease.getManifest())).anyMatch(hosts -> !hosts.isEmpty());

    assertEveryReadFails(lease, ErrorCode.DATA_LOST);
    assertExportCompletes(jobId, directory);

    assertEveryReadFails(lease, ErrorCode.NOT_FOUND);
    workload.checkFinalResult(client.readRound(jobId, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportNamesTheChangedInputOfALostDataset(boolean returnsEmpty, @TempDir Path directory)
      throws IOException {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());
    String jobId = submitJob(createStoredSpec(workload));
    awaitEnd(jobId);
    changeInput();
    Manifest dataset = cluster.findLeader().getState().getDataset("stored").getManifest();
    List<WorkerSlot> holders =
        new ArrayList<>(stopHolders(getRecord(jobId).getLastRound(), jobId, returnsEmpty));
    holders.addAll(stopHolders(dataset, jobId, returnsEmpty));

    try (StagedOutput staged = StagedOutput.create(directory.resolve("output").toString(), false)) {
      String exportId = submitExport(jobId, staged.getStagingLocation());
      simulator.runFor(Duration.ofSeconds(25));

      JobView export = getJob(exportId);
      assertThat(returnsEmpty ? export.getFailure().getMessage() : export.getWaitReason())
          .contains("the files of 'input' have changed");
      holders.forEach(WorkerSlot::startIfStopped);
      assertThat(awaitEnd(exportId).getState())
          .isEqualTo(returnsEmpty ? JobState.JOB_STATE_FAILED : JobState.JOB_STATE_COMPLETE);
    }
  }

  private void assertEveryReadFails(ResultLease lease, ErrorCode expectedCode) {
    IntStream.range(0, lease.getManifest().getEntriesCount())
        .forEach(index ->
            assertThatThrownBy(() ->
                    client.call(service -> service.readResultBlock(lease.getLeaseId(), index)))
                .isInstanceOfSatisfying(
                    StaggerException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode)));
  }
}
