package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.files.FileOperations;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.ExportTimes;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OverlappingExportScenarioTest extends CoordinatorScenario {
  private static final int HOST_COUNT = 4;

  @TempDir Path root;
  private MachineLocalDirectory disks;
  private JobView job;
  private long deadlineMillis;

  @BeforeEach
  void completeJob() throws IOException {
    startCluster(HOST_COUNT, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    job = awaitEnd(submitJob(workload.createSpec()));
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.createSymbolicLink(mountHost(host).resolve("alias"), disks.getPath());
    }
  }

  @ParameterizedTest
  @CsvSource({"out, true", "out, false", "alias/out, true", "alias/out, false"})
  void overlappingExportsOnWorkersLeaveOneWholeOutput(String secondName, boolean overwrite)
      throws IOException {
    for (int trial = 0; trial < 8; trial++) {
      cluster.listWorkers().get(trial % HOST_COUNT).getProcess().setSlowdown(1 + 3 * trial);
      List<String> exportIds =
          List.of(
              submitExport("out" + trial, overwrite, "first"),
              submitExport(secondName + trial, overwrite, "second"));

      assertThat(exportIds.stream().filter(id -> !awaitEnd(id).hasFailure()))
          .hasSize(overwrite ? 2 : 1);
      simulator.runFor(Duration.ofSeconds(1));
      assertWholeOutput("out" + trial);
      if (secondName.equals("out")) {
        assertThat(mountHost(0).resolve("out" + trial + "/job.json"))
            .content()
            .contains(overwrite ? "second" : "first");
      }
    }
  }

  /** The export through the link does not wait for the queue, and host-3 keeps its generation. */
  @Test
  void anOvertakenExportPublishesTheHighestGeneration() throws IOException {
    awaitEnd(submitExport("out", true, "first"));
    List<String> queuedIds =
        Stream.generate(() -> submitExport("out", true, "queued")).limit(8).toList();
    String overtakingId = submitExport("alias/out", true, "second");
    simulator.runUntil(
        () -> getJobState(overtakingId) == JobState.JOB_STATE_COMPLETE, Duration.ofSeconds(30));
    assertThat(getJobState(queuedIds.getLast())).isNotEqualTo(JobState.JOB_STATE_COMPLETE);
    cluster.listWorkers().get(3).losePower();

    assertThat(queuedIds).noneMatch(id -> awaitEnd(id).hasFailure());

    assertWholeOutput("out", 3);
    assertThat(readGeneration(0)).isGreaterThan(readGeneration(3));
  }

  private JobState getJobState(String jobId) {
    return cluster.findLeader().getState().getJobs().getJob(jobId).getState();
  }

  private long readGeneration(int host) throws IOException {
    return Long.parseLong(Files.readString(mountHost(host).resolve("out/_GENERATION")).strip());
  }

  @Test
  void anExportThatFailsOnOneMachineBeforeItsRecordChangesNoOutput() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    Files.delete(mountHost(3).resolve("out/job.json"));

    assertThat(awaitEnd(exportId).getFailure().getMessage()).contains("has no job.json");

    assertWholeOutput("out");
    assertThat(mountHost(0).resolve("out/job.json")).content().contains("first");
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(mountHost(0).toFile().list()).containsOnly("alias", "out");
  }

  @Test
  void anExportThatFailsOnOneMachineAfterItsRecordCompletesWithoutIt() throws IOException {
    String exportId = overwriteUntilRecord();
    Files.delete(mountHost(3).resolve("out/job.json"));

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);

    assertWholeOutput("out", 3);
    assertHighestGenerationIsWhole();
  }

  @Test
  void noMachineRenamesBeforeTheRecord() {
    overwriteUntilRecord();

    assertThat(countNewOutputs()).isZero();
  }

  @Test
  void anExportThatIsCancelledBeforeItsRecordChangesNoOutput() throws IOException {
    cancelAfterCrash(overwriteUntilCheckpoint());

    assertOnlyOutput("first");
  }

  @Test
  void anExportThatCanProceedIsNotCancelledDuringItsPublication() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    cluster.listWorkers().get(3).losePower();
    simulator.runFor(Duration.ofMillis(100));

    assertThatThrownBy(() -> client.call(service -> service.cancelJob(exportId)))
        .hasMessageContaining("has started to publish");

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertWholeOutput("out", 3);
    restartStoppedWorkers();
    assertThat(mountHost(3).toFile().list()).containsOnly("alias");
  }

  @Test
  void aWorkerThatReturnsAfterARefusedCancellationPublishesTheNewOutput() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    cluster.listWorkers().get(3).losePower();
    simulator.runFor(Duration.ofMillis(100));

    assertThatThrownBy(() -> client.call(service -> service.cancelJob(exportId)))
        .hasMessageContaining("has started to publish");
    restartStoppedWorkers();

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertOnlyOutput("second");
  }

  @Test
  void anExportThatCanProceedIsNotCancelledAfterItsConfirmation() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    simulator.runUntil(
        () -> Objects.requireNonNull(mountHost(0).toFile().list()).length == 2,
        Duration.ofSeconds(5));
    cluster.listWorkers().get(3).losePower();

    assertThatThrownBy(() -> client.call(service -> service.cancelJob(exportId)))
        .hasMessageContaining("has started to publish");

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  /** Three workers crash once {@code publishedCount} machines have published, so it must wait. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void anExportThatIsCancelledDuringItsPublicationLeavesAWholeOutput(int publishedCount)
      throws IOException {
    String exportId = overwriteUntilRecord();
    simulator.runUntil(() -> countNewOutputs() >= publishedCount, Duration.ofSeconds(5));

    cancelAfterCrash(exportId);

    assertOnlyOutput("second");
  }

  @Test
  void anExportThatIsCancelledAfterItsConfirmationLeavesTheNewOutput() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    simulator.runUntil(
        () -> Objects.requireNonNull(mountHost(0).toFile().list()).length == 2,
        Duration.ofSeconds(5));

    cancelAfterCrash(exportId);

    assertOnlyOutput("second");
  }

  @Test
  void aMachineThatReturnsWithADamagedOutputDoesNotFailALaterAttempt() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    cluster.listWorkers().get(3).losePower();
    simulator.runUntil(() -> countNewOutputs() == 3, Duration.ofSeconds(5));
    Path archive = Files.move(mountHost(3).resolve("out/job.json"), root.resolve("job.json"));
    restartStoppedWorkers();
    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertWholeOutput("out", 3);

    Files.move(archive, mountHost(3).resolve("out/job.json"));
    simulator.runFor(Duration.ofSeconds(10));

    assertHighestGenerationIsWhole();
  }

  /** A missing job.json prevents the rename as a read-only disk does, and no worker restarts. */
  @Test
  void aMachineThatCannotRenameFinishesACancelledExportOnceItCan() throws IOException {
    String exportId = overwriteUntilRecord();
    Path archive = Files.move(mountHost(1).resolve("out/job.json"), root.resolve("job.json"));
    cancelAfterCrash(exportId);
    assertThat(readGeneration(1)).isLessThan(readGeneration(0));

    Files.move(archive, mountHost(1).resolve("out/job.json"));
    simulator.runFor(Duration.ofSeconds(10));

    assertOnlyOutput("second");
  }

  /** A file in place of the parent directory fails every write, as a read-only disk does. */
  @Test
  void anExportGoesOnWithoutAMachineThatHasPublishedAndCannotWrite() throws IOException {
    Path parent = disks.getPath().resolve("data");
    awaitEnd(submitExport("data/out", true, "first"));
    String exportId = submitExport("data/out", true, "second");
    // If host 3 published before host 1, its crash would come too late to interrupt the export.
    cluster.listWorkers().get(3).getProcess().setSlowdown(20);
    simulator.runUntil(
        () -> contentOf(mountHost(1).resolve("data/out/job.json").toFile()).contains("second"),
        Duration.ofSeconds(5));
    Path archive = Files.move(parent, root.resolve("archive"));
    Files.createFile(parent);
    cluster.listWorkers().get(3).losePower();
    restartStoppedWorkers();

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);

    assertWholeOutput("data/out", List.of(0, 2, 3));
    Files.delete(mountHost(1).resolve("data"));
    Files.move(archive, parent);
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(mountHost(1).resolve("data")).isEmptyDirectory();
  }

  /** With two failing hosts, a single worker remains. */
  @ParameterizedTest
  @CsvSource({"1, 1", "0, 0", "0, 1"})
  void aFailedExportLeavesAWholeOutputWhileAMachineThatHasPublishedIsDown(
      int firstFailingHost, int lastFailingHost) throws IOException {
    String exportId = overwriteUntilRecord();
    long firstGeneration = readGeneration(0);
    for (int host = firstFailingHost; host <= lastFailingHost; host++) {
      Files.delete(mountHost(host).resolve("out/job.json"));
    }
    simulator.runUntil(() -> hasNewOutput(3), Duration.ofSeconds(5));
    cluster.listWorkers().get(3).losePower();

    JobView export = awaitEnd(exportId);
    simulator.runFor(Duration.ofSeconds(1));

    assertHighestGenerationIsWhole();
    assertThat(export.getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(hasNewOutput(2)).isTrue();
    restartStoppedWorkers();
    assertHighestGenerationIsWhole();
    assertThat(mountHost(3).toFile().list()).containsOnly("alias");
    for (int host = firstFailingHost; host <= lastFailingHost; host++) {
      assertThat(readGeneration(host)).isEqualTo(firstGeneration);
      assertThat(mountHost(host).toFile().list()).containsOnly("alias", "out");
    }
  }

  /** The second attempt omits host-3, and fails before that host counts as unresponsive. */
  @Test
  void anExportGoesOnWithoutAFailingMachineWhileAMachineThatHasPublishedIsSilent()
      throws IOException {
    String exportId = overwriteUntilRecord();
    Files.delete(mountHost(1).resolve("out/job.json"));
    simulator.runUntil(() -> hasNewOutput(3), Duration.ofSeconds(5));
    cluster.listWorkers().get(3).getProcess().pause();

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);

    assertHighestGenerationIsWhole();
  }

  @Test
  void anExportGoesOnWithoutAMachineThatFailsInThePublicationOfALaterAttempt() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    simulator.runUntil(() -> hasNewOutput(3), Duration.ofSeconds(5));
    cluster.listWorkers().get(3).losePower();
    simulator.runUntil(
        () ->
            cluster.findLeader().getState().getJobs().listRunningStages().stream()
                .anyMatch(stage ->
                    stage.getAssignment().hasCheckpoint()
                        && stage.getAttempt().getNextSequence() > 0),
        Duration.ofSeconds(30));
    Files.delete(mountHost(1).resolve("out/job.json"));

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);

    assertHighestGenerationIsWhole();
    assertThat(readGeneration(0)).isGreaterThan(readGeneration(1));
  }

  @Test
  void aFailureDirectlyAfterACrashLeavesAWholeOutput() throws IOException {
    failDirectlyAfterPublisherCrash();

    assertHighestGenerationIsWhole();
  }

  @Test
  void aFailureDirectlyAfterACrashLeavesAWholeOutputOnceTheMachineReturns() throws IOException {
    failDirectlyAfterPublisherCrash();

    restartStoppedWorkers();

    assertHighestGenerationIsWhole();
  }

  /** In the second attempt, host-1 fails while the crashed host-3 still counts as responsive. */
  private void failDirectlyAfterPublisherCrash() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    cluster.listWorkers().get(3).losePower();
    cluster.listWorkers().get(3).startIfStopped();
    simulator.runUntil(
        () ->
            cluster.findLeader().getState().getJobs().listRunningStages().stream()
                .anyMatch(stage ->
                    stage.getAssignment().hasCheckpoint()
                        && stage.getAttempt().getNextSequence() > 1),
        Duration.ofSeconds(30));
    Files.delete(mountHost(1).resolve("out/job.json"));
    simulator.runUntil(() -> hasNewOutput(3), Duration.ofSeconds(5));
    cluster.listWorkers().get(3).losePower();
    awaitEnd(exportId);
    Files.writeString(mountHost(1).resolve("out/job.json"), "{\"globalRounds\": 1}");
    simulator.runFor(Duration.ofSeconds(30));
  }

  @Test
  void anExportThatFailsOnOneMachineAfterADrainLeavesAWholeOutput() throws IOException {
    String exportId = overwriteUntilRecord();
    cluster.listWorkers().get(2).losePower();
    Files.delete(mountHost(1).resolve("out/job.json"));
    client.call(service -> service.drainWorker("worker-3"));
    cluster.listWorkers().get(2).startIfStopped();

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    simulator.runFor(Duration.ofSeconds(10));

    assertHighestGenerationIsWhole();
  }

  @Test
  void aFailureLeavesAWholeOutputIfTheMachineThatIsDownHasMissedTheExport() throws IOException {
    cluster.listWorkers().get(3).losePower();
    simulator.runFor(Duration.ofSeconds(5));
    String exportId = overwriteUntilCheckpoint();
    simulator.runUntil(() -> hasNewOutput(2), Duration.ofSeconds(5));
    cluster.listWorkers().get(2).losePower();
    simulator.runFor(Duration.ofMillis(100));
    Files.delete(mountHost(1).resolve("out/job.json"));
    cluster.listWorkers().get(2).startIfStopped();

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertWholeOutput("out", List.of(0, 2));
  }

  @Test
  void anExportThatFailsOnEveryRunningMachineWaitsUntilItIsCancelled() throws IOException {
    String exportId = overwriteUntilRecord();
    for (int host = 0; host < 3; host++) {
      Files.delete(mountHost(host).resolve("out/job.json"));
    }
    simulator.runUntil(() -> hasNewOutput(3), Duration.ofSeconds(5));
    cluster.listWorkers().get(3).losePower();

    awaitWaitReason(exportId, "has no job.json");
    client.call(service -> service.cancelJob(exportId));

    restartStoppedWorkers();
    assertJobRefusesOutput();
    for (int host = 0; host < 3; host++) {
      Files.writeString(mountHost(host).resolve("out/job.json"), "{\"globalRounds\": 1}");
    }
    simulator.runFor(Duration.ofSeconds(5));
    assertOnlyOutput("second");
  }

  @Test
  void anExportThatFailsOnEveryRunningMachineWaitsAndCompletes() throws IOException {
    String exportId = overwriteUntilRecord();
    for (int host = 0; host < 3; host++) {
      Files.delete(mountHost(host).resolve("out/job.json"));
    }
    simulator.runUntil(() -> hasNewOutput(3), Duration.ofSeconds(5));
    cluster.listWorkers().get(3).losePower();

    awaitWaitReason(exportId, "has no job.json");
    for (int host = 0; host < 3; host++) {
      Files.writeString(mountHost(host).resolve("out/job.json"), "{\"globalRounds\": 1}");
    }
    restartStoppedWorkers();
    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    simulator.runFor(Duration.ofSeconds(5));
    // A host whose failure was reported last may be left out of the retry.
    assertHighestGenerationIsWhole();
    assertThat(hasNewOutput(3)).isTrue();
  }

  @Test
  void aRecordedExportOutlastsItsDeadline() throws IOException {
    deadlineMillis = 20_000;
    String exportId = overwriteUntilRecord();
    cluster.listWorkers().forEach(WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(40));

    restartStoppedWorkers();

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertHighestGenerationIsWhole();
  }

  private void awaitWaitReason(String exportId, String expectedText) {
    for (int second = 0; second < 60 && !getWaitReason(exportId).contains(expectedText); second++) {
      simulator.runFor(Duration.ofSeconds(1));
    }
    assertThat(getWaitReason(exportId)).contains(expectedText);
  }

  private String getWaitReason(String exportId) {
    return client.call(service -> service.getJob(exportId)).getWaitReason();
  }

  @Test
  @ExpectedToFail("Disks change one at a time, and no worker runs that could complete it")
  void aPublicationLeavesAWholeOutputWhileAllWorkersAreDown() throws IOException {
    overwriteUntilCheckpoint();
    simulator.runUntil(() -> countNewOutputs() > 0, Duration.ofSeconds(5));

    cluster.listWorkers().forEach(WorkerSlot::losePower);

    assertHighestGenerationIsWhole();
  }

  /** A revert would have to delete the added file. */
  @Test
  void aCancelledExportLeavesAWholeOutputWhileAMachineCannotRevert() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    cluster.listWorkers().get(3).losePower();
    // If host 0 published last, it could complete the export without the hosts that crash.
    cluster.listWorkers().get(1).getProcess().setSlowdown(20);
    simulator.runUntil(() -> countNewOutputs() == 3, Duration.ofSeconds(5));
    Files.createFile(mountHost(0).resolve("out/report.csv"));

    cancelAfterCrash(exportId);
    simulator.runFor(Duration.ofSeconds(30));

    assertHighestGenerationIsWhole();
  }

  @Test
  void aMachineThatCrashesAfterPublishingKeepsNothingOnceTheExportHasCompleted()
      throws IOException {
    String exportId = overwriteUntilCheckpoint();
    simulator.runUntil(() -> hasNewOutput(3), Duration.ofSeconds(5));
    cluster.listWorkers().get(3).losePower();
    assertThat(awaitEnd(exportId).hasFailure()).isFalse();

    restartStoppedWorkers();

    assertWholeOutput("out", 3);
    assertThat(mountHost(3).toFile().list()).containsOnly("alias");
  }

  @Test
  void aReturningWorkerKeepsAnOutputWhoseParentWasMovedAwayDuringAnOverwrite() throws IOException {
    awaitEnd(submitExport("data/out", true, "first"));
    cluster.listWorkers().get(3).losePower();
    moveOnEveryHost("data", "archive");
    assertThat(awaitEnd(submitExport("data/out", true, "second")).hasFailure()).isFalse();
    moveOnEveryHost("data", "rejected");
    moveOnEveryHost("archive", "data");

    restartStoppedWorkers();

    assertWholeOutput("data/out");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredExportDoesNotReplaceALaterOutput(boolean hasCheckpoint) throws IOException {
    String exportId =
        hasCheckpoint ? overwriteUntilCheckpoint() : submitExport("out", true, "second");
    Backup backup = cluster.getConsensus().takeBackup();
    awaitEnd(exportId);
    awaitEnd(submitExport("out", true, "third"));

    restoreCluster(backup);

    assertOnlyOutput("third");
    assertThat(awaitEnd(exportId).getFailure().getMessage()).contains("rolled back");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aPublicationThatTheLostHistoryInterruptedLeavesAWholeOutput(int publishedCount)
      throws IOException {
    awaitEnd(submitExport("out", true, "first"));
    Backup backup = cluster.getConsensus().takeBackup();
    submitExport("out", true, "second");
    simulator.runUntil(() -> countNewOutputs() >= publishedCount, Duration.ofSeconds(5));

    restoreCluster(backup);

    assertOnlyOutput("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPublicationIsFinishedIfTheBackupHasItsCheckpointButNotItsRecord(boolean isPublisherLate)
      throws IOException {
    overwriteUntilCheckpoint();
    Backup backup = cluster.getConsensus().takeBackup();
    simulator.runUntil(() -> countNewOutputs() > 0, Duration.ofSeconds(5));
    cluster.listNodes().forEach(NodeSlot::losePower);
    cluster.getConsensus().declareRestore(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    IntStream.range(0, HOST_COUNT)
        .filter(host -> hasNewOutput(host) != isPublisherLate)
        .forEach(host -> cluster.listWorkers().get(host).startIfStopped());
    simulator.runFor(Duration.ofSeconds(20));

    restartStoppedWorkers();

    assertOnlyOutput("second");
  }

  @Test
  void aPublicationIsFinishedIfTheBackupHasItsAttemptButNotItsCheckpoint() throws IOException {
    restoreBackupOfRunningAttempt(cluster.getConsensus()::declareRestore);

    restartStoppedWorkers();

    assertOnlyOutput("second");
  }

  @Test
  void aPublicationThatIsCancelledAfterAnUndeclaredRestoreIsFinished() throws IOException {
    String exportId = restoreBackupOfRunningAttempt(cluster.getConsensus()::restoreBackup);
    client.call(service -> service.cancelJob(exportId));

    restartStoppedWorkers();

    assertOnlyOutput("second");
  }

  /** The workers' data disks are older than the backup, so none reveals the restore. */
  @Test
  void aJobReadsNoMixedOutputAfterAnUndeclaredRestoreAndACancellation() throws IOException {
    List<SimulatedDisk> earlierDisks =
        cluster.listWorkers().stream().map(worker -> worker.getDisk().copy()).toList();
    String exportId = restoreBackupOfRunningAttempt(cluster.getConsensus()::restoreBackup);
    for (int index = 0; index < earlierDisks.size(); index++) {
      cluster.listWorkers().get(index).replaceDisk(earlierDisks.get(index));
    }
    client.call(service -> service.cancelJob(exportId));
    restartStoppedWorkers();
    assertJobRefusesOutput();

    assertThat(awaitEnd(submitExport("out", true, "third")).hasFailure()).isFalse();

    assertWholeOutput("out");
  }

  @Test
  void aRecordedExportCompletesAfterADeclaredRestore() throws IOException {
    String exportId = overwriteUntilRecord();
    cluster.listNodes().forEach(NodeSlot::losePower);
    cluster.getConsensus().declareRestore(cluster.getConsensus().takeBackup());
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);

    restartStoppedWorkers();

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    simulator.runFor(Duration.ofSeconds(2));
    assertOnlyOutput("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredRecordedExportKeepsTheLaterStateOfItsPath(boolean isDeleted, @TempDir Path data)
      throws IOException {
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.setDataDirectory(Files.createTempDirectory(data, "worker"));
      worker.losePower();
    }
    restartStoppedWorkers();
    String exportId = overwriteUntilRecord();
    Backup backup = cluster.getConsensus().takeBackup();
    awaitEnd(exportId);
    if (isDeleted) {
      long generation = readGeneration(0);
      client.call(service -> service.deleteOutput(disks.getPath() + "/out", generation));
    } else {
      awaitEnd(submitExport("out", true, "third"));
    }
    simulator.runFor(Duration.ofSeconds(2));
    cluster.listNodes().forEach(NodeSlot::losePower);
    cluster.getConsensus().declareRestore(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);

    restartStoppedWorkers();

    assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    simulator.runFor(Duration.ofSeconds(2));
    if (isDeleted) {
      assertThat(mountHost(0).toFile().list()).containsOnly("alias");
    } else {
      assertOnlyOutput("third");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportThatLosesItsResultAndAPreparedPartRevertsItsRenames(boolean hasEarlierOutput)
      throws IOException {
    if (hasEarlierOutput) {
      awaitEnd(submitExport("out", true, "first"));
    }
    long earlierGeneration = getRecordedGeneration();
    String exportId = submitExport("out", true, "second");
    simulator.runUntil(() -> getRecordedGeneration() > earlierGeneration, Duration.ofSeconds(5));
    cluster.listWorkers().get(3).losePower();
    simulator.runUntil(
        () -> Files.exists(mountHost(0).resolve("out")) && hasNewOutput(0), Duration.ofSeconds(5));
    loseAllBlocks();
    deleteStagingDirectories(3);

    restartStoppedWorkers();
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(getJobState(exportId)).isEqualTo(JobState.JOB_STATE_FAILED);
    assertThat(getRecordedGeneration()).isEqualTo(earlierGeneration);
    if (hasEarlierOutput) {
      assertOnlyOutput("first");
    } else {
      assertThat(IntStream.range(0, HOST_COUNT))
          .allSatisfy(host -> assertThat(mountHost(host).toFile().list()).containsOnly("alias"));
    }
  }

  /** The output was whole, and the replaced one is gone from at least one host. */
  @Test
  void anExportThatLosesItsResultAndAPartAfterAllRenamesCompletes() throws IOException {
    String exportId = overwriteUntilRecord();
    simulator.runUntil(
        () -> Objects.requireNonNull(mountHost(0).toFile().list()).length == 2,
        Duration.ofSeconds(5));
    loseAllBlocks();
    FileOperations.deleteTree(mountHost(3).resolve("out"));

    restartStoppedWorkers();
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(getJobState(exportId)).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(readGeneration(1)).isEqualTo(getRecordedGeneration());
    assertThat(hasNewOutput(1)).isTrue();
  }

  private long getRecordedGeneration() {
    var catalog = cluster.findLeader().getState().getOutputs().getCatalog();
    return catalog
        .findOutput(List.of(disks.getPath() + "/out"))
        .map(match -> match.output().getGeneration())
        .orElse(0L);
  }

  private void loseAllBlocks() {
    for (WorkerSlot worker : cluster.listWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
    }
  }

  @Test
  void aRecordedExportCompletesWithoutItsResult() throws IOException {
    String exportId = overwriteUntilRecord();
    loseAllBlocks();

    restartStoppedWorkers();
    simulator.runFor(Duration.ofMinutes(3));

    assertThat(getJobState(exportId)).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertWholeOutput("out");
    assertThat(countNewOutputs()).isEqualTo(HOST_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordedExportFailsOnceItsResultAndAPreparedPartAreLost(boolean isRemoved)
      throws IOException {
    String exportId = overwriteUntilRecord();
    loseAllBlocks();
    cluster.listWorkers().stream()
        .filter(worker -> !isOnFirstHost(worker))
        .forEach(WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofMinutes(1));
    assertThat(getJobState(exportId)).isEqualTo(JobState.JOB_STATE_RUNNING);

    if (isRemoved) {
      for (int index = 0; index < cluster.listWorkers().size(); index += HOST_COUNT) {
        String nodeId = "worker-" + index;
        client.call(service -> service.removeWorker(nodeId));
      }
    } else {
      try (Stream<Path> entries = Files.list(mountHost(0))) {
        for (Path entry : entries.toList()) {
          FileOperations.deleteTree(entry);
        }
      }
      restartStoppedWorkers();
    }
    simulator.runFor(Duration.ofMinutes(3));

    assertThat(getJobState(exportId)).isEqualTo(JobState.JOB_STATE_FAILED);
  }

  @Test
  void anExportThatLosesItsResultAndAPreparedPartChangesNoOutput() throws IOException {
    aRecordedExportFailsOnceItsResultAndAPreparedPartAreLost(/* isRemoved= */ true);

    assertThat(countNewOutputs()).isZero();
    assertThat(readGeneration(1)).isEqualTo(getRecordedGeneration());
  }

  @Test
  @ExpectedToFail(
      value = "The lost history may have completed the export, so its record is not reverted",
      withExceptions = AssertionError.class)
  void aRestoredExportThatLosesItsResultAndAPreparedPartChangesNoOutput() throws IOException {
    overwriteUntilRecord();
    loseAllBlocks();
    cluster.listCoordinators().forEach(NodeSlot::losePower);
    cluster.getConsensus().declareRestore(cluster.getConsensus().takeBackup());
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    deleteStagingDirectories(3);

    restartStoppedWorkers();
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(countNewOutputs()).isZero();
  }

  private void deleteStagingDirectories(int host) throws IOException {
    try (Stream<Path> entries = Files.list(mountHost(host))) {
      for (Path entry : entries.filter(path -> path.toString().contains("staging")).toList()) {
        FileOperations.deleteTree(entry);
      }
    }
  }

  private boolean isOnFirstHost(WorkerSlot worker) {
    return cluster.listWorkers().indexOf(worker) % HOST_COUNT == 0;
  }

  /** Stops every node between two renames, and starts only the coordinators again. */
  private String restoreBackupOfRunningAttempt(Consumer<Backup> restore) {
    awaitEnd(submitExport("out", true, "first"));
    String exportId = submitExport("out", true, "second");
    simulator.runUntil(
        () -> !cluster.findLeader().getState().getJobs().listRunningStages().isEmpty(),
        Duration.ofSeconds(5));
    Backup backup = cluster.getConsensus().takeBackup();
    simulator.runUntil(() -> countNewOutputs() > 0, Duration.ofSeconds(5));
    cluster.listWorkers().forEach(WorkerSlot::losePower);
    cluster.listCoordinators().forEach(NodeSlot::losePower);
    restore.accept(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));
    return exportId;
  }

  /** Only host-0 has deleted its earlier output, so a revert would mix the two. */
  @Test
  void aPublicationThatTheLostHistoryConfirmedStays() throws IOException {
    Backup backup = cluster.getConsensus().takeBackup();
    overwriteUntilCheckpoint();
    simulator.runUntil(
        () -> Objects.requireNonNull(mountHost(0).toFile().list()).length == 2,
        Duration.ofSeconds(5));

    restoreCluster(backup);

    assertWholeOutput("out");
    assertThat(countNewOutputs()).isEqualTo(HOST_COUNT);
  }

  @Test
  void anExportOutlastsErrorsOfAWorkersDataDisk() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    cluster.listWorkers().forEach(worker -> worker.getDisk().setDeletionFailing(true));
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(getJobState(exportId)).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertOnlyOutput("second");
  }

  @Test
  void anExportCompletesIfADataDiskKeepsFailing() throws IOException {
    String exportId = overwriteUntilCheckpoint();
    cluster.listWorkers().getLast().getDisk().setDeletionFailing(true);
    simulator.runFor(Duration.ofSeconds(90));

    assertThat(getJobState(exportId)).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertWholeOutput("out");
  }

  @Test
  void anExportResumesAfterARestoreThatLosesNoEntry() throws IOException {
    String exportId = overwriteUntilCheckpoint();

    restoreCluster(cluster.getConsensus().takeBackup());

    assertThat(awaitEnd(exportId).hasFailure()).isFalse();
    assertOnlyOutput("second");
  }

  /** Completing without host-1 would give the older result the highest generation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumedExportDoesNotGoOnWithoutAMachineThatHasALaterOutput(boolean isHostDown)
      throws IOException {
    String exportId = overwriteUntilCheckpoint();
    simulator.runUntil(() -> hasNewOutput(1), Duration.ofSeconds(5));
    Path jobFile = mountHost(1).resolve("out/job.json");
    Instant laterTime =
        ExportTimes.findSubmitTime(Files.readString(jobFile)).orElseThrow().plusSeconds(1);
    Files.writeString(jobFile, ExportTimes.setSubmitTime("{\"globalRounds\": 1}", laterTime));
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));

    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    cluster.listWorkers().subList(0, isHostDown ? 3 : 4).forEach(WorkerSlot::startIfStopped);

    awaitWaitReason(exportId, "newer than this export");
    client.call(service -> service.cancelJob(exportId));
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(ExportTimes.findSubmitTime(Files.readString(mountHost(1).resolve("out/job.json"))))
        .hasValue(laterTime);
  }

  @Test
  void queuedOverwritesCompleteAfterARestart() throws IOException {
    List<String> exportIds =
        List.of(overwriteUntilCheckpoint(), submitExport("out", true, "third"));

    restoreCluster(cluster.getConsensus().takeBackup());

    assertThat(exportIds).noneMatch(id -> awaitEnd(id).hasFailure());
    assertOnlyOutput("third");
  }

  @Test
  void aWorkerThatMissedARestoreDoesNotFailALaterExport() throws IOException {
    Backup backup = cluster.getConsensus().takeBackup();
    awaitEnd(submitExport("out", true, "first"));
    WorkerSlot absentWorker = cluster.listWorkers().getLast();
    absentWorker.losePower();
    SimulatedDisk absentDisk = absentWorker.getDisk().copy();
    restoreCluster(backup);
    String exportId = overwriteUntilCheckpoint();
    cluster.listWorkers().forEach(WorkerSlot::losePower);
    absentWorker.replaceDisk(absentDisk);

    absentWorker.startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));
    restartStoppedWorkers();

    assertThat(awaitEnd(exportId).hasFailure()).isFalse();
    assertOnlyOutput("second");
  }

  /** Only the hosts of the link have an earlier output, so no other one can report it. */
  @Test
  void anOverwriteIncludesBothEndsOfAHealedLink() throws IOException {
    cluster.getNetwork().cutLink("host-0", "host-1");
    cluster.getNetwork().cutLink("host-1", "host-0");
    assertCompletesCorrectly(submitJob(workload.createSpec()));
    cluster.getNetwork().healLinks();
    for (int host = 0; host < 2; host++) {
      Path output = Files.createDirectory(mountHost(host).resolve("out" + host));
      Files.writeString(output.resolve("job.json"), "{\"globalRounds\": 1}");
    }

    for (String name : List.of("out0", "out1")) {
      assertThat(awaitEnd(submitExport(name, true, "second")).hasFailure()).isFalse();
      assertWholeOutput(name);
    }
  }

  @Test
  void anExportCountsAHostBehindABrokenLinkAsAbsent() throws IOException {
    awaitEnd(submitExport("out", true, "first"));
    for (int host = 0; host < 3; host++) {
      cluster.getNetwork().cutLink("host-3", "host-" + host);
      cluster.getNetwork().cutLink("host-" + host, "host-3");
    }

    assertThat(awaitEnd(submitExport("out", true, "second")).hasFailure()).isFalse();
    simulator.runFor(Duration.ofSeconds(1));

    assertWholeOutput("out", 3);
    assertThat(mountHost(3).toFile().list()).containsOnly("alias");
  }

  @Test
  void aMachineThatMissesADeletionKeepsItsDirectoryWhileThePathIsReused() throws IOException {
    awaitEnd(submitExport("out", true, "first"));
    long generation = readGeneration(0);
    cluster.listWorkers().get(3).losePower();

    client.call(
        service -> service.deleteOutput(disks.getPath().resolve("out").toString(), generation));
    simulator.runFor(Duration.ofSeconds(2));

    for (int host = 0; host < 3; host++) {
      assertThat(mountHost(host).toFile().list()).containsOnly("alias");
    }
    assertThat(awaitEnd(submitExport("out", false, "second")).hasFailure()).isFalse();
    restartStoppedWorkers();
    assertThat(readGeneration(3)).isEqualTo(generation).isLessThan(readGeneration(0));
    assertWholeOutput("out", 3);
  }

  private void restoreCluster(Backup backup) {
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(20));
  }

  private void moveOnEveryHost(String source, String destination) throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      Path disk = mountHost(host);
      Files.move(Files.createDirectories(disk.resolve(source)), disk.resolve(destination));
    }
  }

  private void cancelAfterCrash(String exportId) {
    cluster.listWorkers().subList(1, HOST_COUNT).forEach(WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(client.call(service -> service.cancelJob(exportId)).getState())
        .isEqualTo(JobState.JOB_STATE_CANCELLED);
    restartStoppedWorkers();
  }

  private void restartStoppedWorkers() {
    cluster.listWorkers().forEach(WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
  }

  private long countNewOutputs() {
    return IntStream.range(0, HOST_COUNT).filter(this::hasNewOutput).count();
  }

  private boolean hasNewOutput(int host) {
    return contentOf(mountHost(host).resolve("out/job.json").toFile()).contains("second");
  }

  private void assertJobRefusesOutput() {
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(disks.getPath() + "/out/ranks")
            .putOptions("ids", "string")
            .putOptions("header", "false");
    assertThat(awaitEnd(submitJob(workload.createSpec().setInput(input))).getFailure().getMessage())
        .contains("have a lower _GENERATION");
  }

  private void assertOnlyOutput(String label) throws IOException {
    assertWholeOutput("out");
    for (int host = 0; host < HOST_COUNT; host++) {
      assertThat(mountHost(host).toFile().list()).containsOnly("alias", "out");
      assertThat(mountHost(host).resolve("out/job.json")).content().contains(label);
    }
  }

  private String overwriteUntilCheckpoint() {
    awaitEnd(submitExport("out", true, "first"));
    String exportId = submitExport("out", true, "second");
    simulator.runUntil(
        () ->
            cluster.findLeader().getState().getJobs().listRunningStages().stream()
                .anyMatch(stage -> stage.getRecord().hasCheckpoint()),
        Duration.ofSeconds(5));
    return exportId;
  }

  private String overwriteUntilRecord() {
    String exportId = overwriteUntilCheckpoint();
    simulator.runUntil(
        () ->
            cluster.findLeader().getState().getJobs().listRunningStages().stream()
                .anyMatch(stage -> stage.getRecord().getCheckpoint().getConfirmsOutput()),
        Duration.ofSeconds(5));
    return exportId;
  }

  private void assertWholeOutput(String name) throws IOException {
    assertWholeOutput(name, HOST_COUNT);
  }

  private void assertHighestGenerationIsWhole() throws IOException {
    TreeMap<Long, List<Integer>> hostsByGeneration = new TreeMap<>();
    for (int host = 0; host < HOST_COUNT; host++) {
      if (Files.exists(mountHost(host).resolve("out"))) {
        hostsByGeneration.computeIfAbsent(readGeneration(host), _ -> new ArrayList<>()).add(host);
      }
    }
    assertWholeOutput("out", hostsByGeneration.lastEntry().getValue());
  }

  private void assertWholeOutput(String name, int hostCount) throws IOException {
    assertWholeOutput(name, IntStream.range(0, hostCount).boxed().toList());
  }

  private void assertWholeOutput(String name, List<Integer> hosts) throws IOException {
    List<String> rows = new ArrayList<>();
    List<String> generations = new ArrayList<>();
    for (int host : hosts) {
      Path output = mountHost(host).resolve(name);
      generations.add(Files.readString(output.resolve("_GENERATION")));
      try (Stream<Path> paths = Files.walk(output)) {
        for (Path part : paths.filter(path -> path.toString().endsWith(".tsv")).toList()) {
          rows.addAll(Files.readAllLines(part));
        }
      }
    }
    assertThat(generations).containsOnly(generations.getFirst());
    assertThat(rows)
        .doesNotHaveDuplicates()
        .hasSize((int) job.getSummary().getMetricsOrThrow("vertexCount"));
  }

  private Path mountHost(int index) {
    return disks.mountHost("host-" + index);
  }

  private String submitExport(String name, boolean overwrite, String label) {
    return submitJob(
        JobSpec.newBuilder()
            .setDeadlineMillis(deadlineMillis)
            .setExport(
                ExportSpec.newBuilder()
                    .setSourceJobId(job.getId())
                    .setLocation(disks.getPath().resolve(name).toString())
                    .putOptions(ExportOptions.OVERWRITE, Boolean.toString(overwrite))
                    .putOptions(
                        ExportOptions.JOB_JSON,
                        "{\"label\": \"%s\", \"globalRounds\": 1}".formatted(label))
                    .putOptions(ExportOptions.ON_WORKERS, "true")));
  }
}
