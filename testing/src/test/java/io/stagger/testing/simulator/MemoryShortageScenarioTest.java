package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted job waits for memory, and uses the memory that arrives. */
class MemoryShortageScenarioTest extends ShortageScenario {
  @Test
  void anAcceptedJobRunsWithoutAWorkerThatCannotHoldItsModel() {
    startWithoutLastWorkers(3, 1);
    importDataset(kMeans.createSpec());
    JobView undisturbedJob = awaitEnd(submitJob(createStoredSpec(kMeans)));
    setSlowdown(1000);
    String jobId = submitJob(createStoredSpec(kMeans));
    runUntil(() -> getJob(jobId).getAccepted());
    restartWorker(cluster.listWorkers().get(2), 1);
    cluster.listWorkers().get(1).losePower();
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(getJob(jobId).getWaitReason()).contains("larger workers", "worker-2 has 0 MiB");
    cluster.listWorkers().get(1).startIfStopped();
    setSlowdown(1);
    JobView job = awaitEnd(jobId);
    assertThat(job.getState()).as("%s", job.getFailure()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(job.getSummary().getMetricsOrThrow("inertia"))
        .isEqualTo(undisturbedJob.getSummary().getMetricsOrThrow("inertia"));
  }

  @Test
  void aJobIsNotFailedByTheReportThatFollowsItsAcceptance(@TempDir Path directory)
      throws IOException {
    KMeansWorkload points = new KMeansWorkload(directory, simulator.createRandom());
    startCluster(3, LARGE_MEMORY_BYTES);
    long datasetBytes = importDataset(points.createSpec());
    cluster.listWorkers().forEach(worker -> restartWithThreads(worker, 1, LARGE_MEMORY_BYTES));
    String measuredId = submitJob(createStoredSpec(points));
    awaitEnd(measuredId);
    long memoryBytes = getLastStage(measuredId).job().getModelBytes() + datasetBytes;
    WorkerSlot lateWorker = cluster.listWorkers().getLast();
    cluster
        .listWorkers()
        .forEach(worker -> restartWithThreads(worker, worker == lateWorker ? 2 : 1, memoryBytes));

    setSlowdown(1000);
    lateWorker.getProcess().pause();
    String jobId = submitJob(createStoredSpec(points));
    runUntil(() -> getJob(jobId).getAccepted());
    lateWorker.getProcess().resume();

    JobView job = awaitEnd(jobId);
    assertThat(job.getState()).as("%s", job.getFailure()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void workersThatHoldNoBlockGetPartitionsAfterAnError() {
    startWithoutLastWorkers(4, 2);
    importDataset(workload.createSpec());
    failTasksWhile(
        stage -> Set.copyOf(stage.getAssignment().getGrid().getHomeSlotsList()).size() < 4);
    String jobId = submitJob(createStoredSpec(workload));
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(getJob(jobId).getWaitReason()).contains("out of memory");

    cluster.listWorkers().forEach(WorkerSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aDatasetThatExceedsItsHoldersUsesTheOtherWorkers() {
    startWithoutLastWorkers(4, 2);
    restartWorkers(4, importDataset(workload.createSpec()) / 4 + 1);
    simulator.runFor(Duration.ofSeconds(3));
    setSlowdown(100);
    String jobId = submitJob(createStoredSpec(workload));
    runUntil(() -> getLastStage(jobId).isRunning());

    assertThat(getLastStage(jobId).getAssignment().getGrid().getHomeSlotsList())
        .contains(0, 1, 2, 3);
    assertCompletesCorrectly(jobId);
  }

  @Test
  void atMostFourJobsAreListedAsRunningWhileSomeAreSuspended() {
    startWithoutLastWorkers(4, 2);
    importDataset(workload.createSpec());
    failTasksWhile(_ -> true);

    for (int index = 0; index < 5; index++) {
      submitJob(createStoredSpec(workload));
      simulator.runFor(Duration.ofSeconds(10));
    }

    assertThat(client.call(ClusterService::listJobs))
        .extracting(JobView::getState)
        .filteredOn(state -> state == JobState.JOB_STATE_RUNNING)
        .hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void aSmallWorkerDoesNotProlongASuspension() {
    startWithoutLastWorkers(4, 2);
    importDataset(workload.createSpec());
    failTasksWhile(stage -> stage.listLiveWorkers().size() < 3);
    String jobId = submitJob(createStoredSpec(workload));
    simulator.runFor(Duration.ofSeconds(10));

    restartWorker(cluster.listWorkers().get(2), 1);
    simulator.runFor(Duration.ofSeconds(10));
    cluster.listWorkers().get(3).startIfStopped();

    assertCompletesCorrectly(jobId);
  }

  @Test
  void anAssignmentNamesTheHoldersAfterTheirRestart() {
    startCluster(4, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());
    restartWorkers(4, LARGE_MEMORY_BYTES);
    simulator.runFor(Duration.ofSeconds(3));
    setSlowdown(100);
    String jobId = submitJob(createStoredSpec(workload));
    runUntil(() -> getLastStage(jobId).isRunning());

    JobStage stage = getLastStage(jobId);
    assertThat(stage.getAssignment().getSource().getEntriesList())
        .isNotEmpty()
        .allSatisfy(entry ->
            assertThat(entry.getBlock().getHoldersList())
                .hasSizeGreaterThanOrEqualTo(2)
                .allMatch(stage::hasLiveMember));
    assertCompletesCorrectly(jobId);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "4, 1", "4, 3", "4, 20"})
  void aJobThatHaltsEveryWorkerIsSuspended(int workerCount, int restartDelaySeconds) {
    String jobId =
        submitCrashingJob(
            workerCount, () -> cluster.listWorkers().forEach(WorkerSlot::haltOnHeapExhaustion));

    superviseWorkers(restartDelaySeconds);

    assertThat(getLastStage(jobId).getRecord().getView().getAttemptCount()).isLessThan(5);
    assertThat(getJob(jobId).getAccepted()).isTrue();
    assertSuspendedUntilMemoryArrives(jobId);
  }

  /** The survivors start further attempts before the first halt is reported. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20})
  void aJobThatHaltsOneWorkerAfterAnotherIsSuspended(int restartDelaySeconds) {
    String jobId =
        submitCrashingJob(() ->
            cluster.listWorkers().stream()
                .filter(worker -> worker.getProcess().isAlive())
                .findFirst()
                .ifPresent(WorkerSlot::haltOnHeapExhaustion));

    superviseWorkers(restartDelaySeconds);

    assertSuspendedUntilMemoryArrives(jobId);
  }

  @Test
  void aJobCompletesAfterRepeatedOrdinaryCrashes() {
    String jobId = submitCrashingJob(() -> cluster.listWorkers().forEach(WorkerSlot::losePower));
    superviseWorkers(3);

    cluster.setComputeTaskListener(() -> {});

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aJobCompletesAfterOneHaltOfEveryWorker() {
    String jobId =
        submitCrashingJob(() -> {
          cluster.listWorkers().forEach(WorkerSlot::haltOnHeapExhaustion);
          cluster.setComputeTaskListener(() -> {});
        });
    superviseWorkers(3);

    assertCompletesCorrectly(jobId);
  }

  private String submitCrashingJob(Runnable beforeComputeTask) {
    return submitCrashingJob(4, beforeComputeTask);
  }

  private String submitCrashingJob(int workerCount, Runnable beforeComputeTask) {
    startCluster(workerCount, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());
    cluster.setComputeTaskListener(beforeComputeTask);
    return submitJob(createStoredSpec(workload));
  }

  private void superviseWorkers(int restartDelaySeconds) {
    for (int restart = 0; restart < 10; restart++) {
      simulator.runFor(Duration.ofSeconds(restartDelaySeconds));
      cluster.listWorkers().forEach(WorkerSlot::startIfStopped);
    }
  }

  private void assertSuspendedUntilMemoryArrives(String jobId) {
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(cluster.listWorkers()).allMatch(worker -> worker.getProcess().isAlive());
    int workerCount = cluster.listWorkers().size();
    assertThat(getJob(jobId).getWaitReason())
        .contains("out of memory on the %d remaining workers".formatted(workerCount));

    cluster.setComputeTaskListener(() -> {});
    restartWorkers(workerCount, 2 * LARGE_MEMORY_BYTES);
    assertCompletesCorrectly(jobId);
  }

  /** Each simulated process draws its thread count. */
  private void restartWithThreads(WorkerSlot worker, int threadCount, long memoryBytes) {
    String nodeId = "worker-" + cluster.listWorkers().indexOf(worker);
    do {
      restartWorker(worker, memoryBytes);
      simulator.runFor(Duration.ofSeconds(3));
    } while (cluster
            .findLeader()
            .getState()
            .getWorkers()
            .getWorker(nodeId)
            .getInfo()
            .getThreadCount()
        != threadCount);
  }

  private void startWithoutLastWorkers(int workerCount, int stoppedCount) {
    createCluster(workerCount, workerCount, LARGE_MEMORY_BYTES);
    List<SimulatedCluster.NodeSlot> nodes = cluster.listNodes();
    nodes
        .subList(0, nodes.size() - stoppedCount)
        .forEach(SimulatedCluster.NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
  }

  private void failTasksWhile(Predicate<JobStage> condition) {
    cluster.setComputeTaskListener(() -> {
      if (cluster.findLeader().getState().getJobs().listRunningStages().stream()
          .anyMatch(condition)) {
        throw new IllegalStateException(new OutOfMemoryError("Java heap space"));
      }
    });
  }
}
