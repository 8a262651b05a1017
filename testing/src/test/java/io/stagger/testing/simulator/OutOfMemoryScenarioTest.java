package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.promises.UserJarFixture;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.stage.TuningSwitches;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutOfMemoryScenarioTest extends CoordinatorScenario {
  private static final String LARGE_JOB_KEY = "large";

  private int errorCount;

  @BeforeEach
  void storeGraph() {
    startCluster(4, 1L << 32);
    importDataset(workload.createSpec());
  }

  @Test
  void aJobRestartsWithoutReassignment() {
    String jobId =
        submitLargeJob(stage -> TuningSwitches.allowsReassignment(stage.getAssignment().getSpec()));

    assertCompletesCorrectly(jobId);
    assertThat(errorCount).isPositive();
  }

  @Test
  void aNewLeaderDoesNotRepeatTheAttemptThatRanOutOfMemory() {
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(1000));
    String jobId = submitJob(createSpec());
    cluster.setComputeTaskListener(() -> {
      throw new IllegalStateException(new OutOfMemoryError("Java heap space"));
    });
    awaitAttempt(jobId, 1);
    cluster.setComputeTaskListener(() -> {});

    cluster.findLeader().losePower();
    restartWorkers(4, 1L << 32);

    assertThat(TuningSwitches.allowsReassignment(awaitAttempt(jobId, 2).getSpec())).isFalse();
    assertCompletesCorrectly(jobId);
  }

  @Test
  void aJobKeepsItsValuesWhenItMovesToMoreMemory() {
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(300));
    cluster.listWorkers().getLast().losePower();
    simulator.runFor(Duration.ofSeconds(15));
    String jobId = submitLargeJob(_ -> errorCount == 0);
    awaitAttempt(jobId, 1);
    while (client.call(service -> service.awaitJob(jobId, Duration.ZERO)).getSummary().getRounds()
        < 3) {
      simulator.runFor(Duration.ofMillis(100));
    }

    cluster.listWorkers().getLast().startIfStopped();

    assertThat(awaitAttempt(jobId, 2).getCheckpoint().getSummary().getRounds())
        .isGreaterThanOrEqualTo(3);
    assertCompletesCorrectly(jobId);
  }

  @Test
  void errorsAfterTakeoversSuspendAJobWithoutProgress() {
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(1000));
    String jobId = submitLargeJob(stage -> stage.getAttempt().getChangesCount() > 0);
    var lostWorker = cluster.listWorkers().getLast();

    for (int attempt = 0; attempt < 4; attempt++) {
      lostWorker.startIfStopped();
      awaitAttempt(jobId, attempt);
      lostWorker.getProcess().kill();
      simulator.runUntil(() -> !getStage(jobId).isRunning(), Duration.ofMinutes(1));
    }
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(client.call(service -> service.awaitJob(jobId, Duration.ZERO)).getWaitReason())
        .contains("out of memory on the 3 remaining workers");
    lostWorker.startIfStopped();
    assertCompletesCorrectly(jobId);
  }

  private JobStage getStage(String jobId) {
    return JobStage.getLastStage(cluster.findLeader().getState().getJobs().getJob(jobId));
  }

  private StageAssignment awaitAttempt(String jobId, int earlierCount) {
    simulator.runUntil(
        () ->
            getStage(jobId).isRunning()
                && getStage(jobId).getAssignment().getEarlierAttemptCount() >= earlierCount,
        Duration.ofMinutes(1));
    return getStage(jobId).getAssignment();
  }

  @Test
  void aJobWaitsForALostWorkerAndBlocksNoLaterJob() {
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(100));
    String jobId = submitLargeJob(stage -> stage.listLiveWorkers().size() < 4);
    simulator.runFor(Duration.ofSeconds(1));
    cluster.listWorkers().getLast().losePower();
    simulator.runFor(Duration.ofSeconds(30));
    int errorCountAtSuspension = errorCount;

    assertCompletesCorrectly(submitJob(createSpec()));
    simulator.runFor(Duration.ofSeconds(30));

    JobView job = client.call(service -> service.awaitJob(jobId, Duration.ZERO));
    assertThat(job.getWaitReason()).contains("out of memory on the 3 remaining workers");
    assertThat(errorCount).isEqualTo(errorCountAtSuspension);
    cluster.listWorkers().getLast().startIfStopped();
    assertCompletesCorrectly(jobId);
  }

  @Test
  void anAcceptedJobWaitsForLargerWorkersIfItsEstimateIsWrong() {
    String jobId =
        submitLargeJob(stage -> stage.listLiveWorkers().getFirst().getMemoryBytes() == 1L << 32);
    simulator.runFor(Duration.ofSeconds(30));

    JobView job = client.call(service -> service.awaitJob(jobId, Duration.ZERO));
    assertThat(job.getWaitReason()).contains("ran out of memory", "16,384 MiB", "--worker-memory");
    restartWorkers(4, 1L << 33);
    assertCompletesCorrectly(jobId);
  }

  @Test
  void anAcceptedJobFromAJarFailsOnAClusterThatHasLostNoMemory(@TempDir Path directory)
      throws IOException {
    MemorySegment jar = UserJarFixture.buildJar(directory);
    long leaseId = client.call(ClusterService::openUpload);
    BlockRef jarBlock = client.call(service -> service.uploadBlock(leaseId, jar));

    JobView job = awaitEnd(submitLargeJob(createSpec().putAttachments("jar", jarBlock), _ -> true));

    assertThat(job.getAccepted()).isTrue();
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_FAILED);
    assertThat(job.getFailure().getMessage()).contains("ran out of memory");
  }

  @Test
  void aJobThatIsNotAcceptedFails() {
    JobView job = awaitEnd(submitLargeJob(workload.createSpec(), _ -> true));

    assertThat(job.getAccepted()).isFalse();
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_FAILED);
    assertThat(job.getFailure().getMessage()).contains("ran out of memory", "--worker-memory");
  }

  @Test
  void anAcceptedJobThatFailsIsNotReportedAsRefused(@TempDir Path outputDirectory)
      throws IOException {
    Files.createDirectory(outputDirectory.resolve("content"));
    String jobId = submitJob(workload.createSpec());
    assertCompletesCorrectly(jobId);
    JobSpec.Builder export =
        JobSpec.newBuilder()
            .setExport(
                ExportSpec.newBuilder()
                    .setSourceJobId(jobId)
                    .setLocation(outputDirectory.toString())
                    .setStaged(true));

    JobView job = awaitEnd(submitLargeJob(export, _ -> true));

    assertThat(job.getAccepted()).isTrue();
    assertThat(job.getFailure().getMessage()).contains("ran out of memory");
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_JOB_ERROR);
  }

  private String submitLargeJob(Predicate<JobStage> condition) {
    return submitLargeJob(createSpec(), condition);
  }

  /** Every task runs out of memory while a running stage of the job meets {@code condition}. */
  private String submitLargeJob(JobSpec.Builder spec, Predicate<JobStage> condition) {
    cluster.setComputeTaskListener(() -> {
      if (cluster.findLeader().getState().getJobs().listRunningStages().stream()
          .filter(stage -> stage.job().getSpec().getIdempotencyKey().equals(LARGE_JOB_KEY))
          .anyMatch(condition)) {
        errorCount++;
        // An unwrapped Error would end the simulation.
        throw new IllegalStateException(new OutOfMemoryError("Java heap space"));
      }
    });
    return submitJob(spec.setIdempotencyKey(LARGE_JOB_KEY));
  }

  private JobSpec.Builder createSpec() {
    return workload.createSpec().clearInput().setDatasetName("stored");
  }
}
