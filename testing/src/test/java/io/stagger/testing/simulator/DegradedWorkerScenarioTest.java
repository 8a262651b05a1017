package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.Straggler;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A worker that answers, but late, costs little more than its loss. Times are simulated. */
class DegradedWorkerScenarioTest extends ShortageScenario {
  private static final int WORKER_COUNT = 9;
  private static final int VICTIM = 3;
  private static final long SLOW_NANOS_PER_BYTE = 200_000;

  enum Job {
    PAGERANK(40),
    KMEANS(50),
    GRAPH_IMPORT(150),
    POINT_IMPORT(500);

    private final int computeSlowdown;

    Job(int computeSlowdown) {
      this.computeSlowdown = computeSlowdown;
    }
  }

  enum Fault {
    SLOW_LINK,
    REPEATED_PAUSES
  }

  private final Set<String> everExcluded = new TreeSet<>();
  private boolean isPausing;
  private int datasetCount;

  @BeforeEach
  void createGraph(@TempDir Path directory) throws IOException {
    workload = new PageRankWorkload(directory, simulator.createRandom(), 10_000);
  }

  /** The reference has no cost of a loss: its worker is down before the job starts. */
  @CartesianTest
  void aJobTakesLittleLongerThanWithoutTheWorker(
      @CartesianTest.Enum Job job, @CartesianTest.Enum Fault fault) {
    startClusterFor(job, WORKER_COUNT, WORKER_COUNT);
    assertTakesLittleLongerThanWithoutTheWorker(job, fault);
  }

  private void assertTakesLittleLongerThanWithoutTheWorker(Job job, Fault fault) {
    startFault(fault, getWorker(VICTIM));
    Duration degradedTime = runJob(job);
    endFaults();
    getWorker(VICTIM).losePower();
    simulator.runFor(Duration.ofSeconds(15));

    assertThat(degradedTime).isLessThan(runJob(job).multipliedBy(3).dividedBy(2));
    assertThat(everExcluded).isSubsetOf("worker-" + VICTIM);
  }

  @Test
  @ExpectedToFail(
      value = "only the second pause excludes a worker",
      withExceptions = AssertionError.class)
  void repeatedPausesAddLessThanHalfToAJobOfAFewSeconds() {
    startClusterFor(Job.KMEANS, WORKER_COUNT, WORKER_COUNT);
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(10));

    assertTakesLittleLongerThanWithoutTheWorker(Job.KMEANS, Fault.REPEATED_PAUSES);
  }

  @ParameterizedTest
  @EnumSource
  void anExcludedWorkerReturnsOnlyOnceItIsHealthy(Fault fault) {
    startClusterFor(Job.KMEANS, WORKER_COUNT, WORKER_COUNT);
    startFault(fault, getWorker(VICTIM));
    runJob(Job.KMEANS);
    for (int second = 0; second < 60; second++) {
      simulator.runFor(Duration.ofSeconds(1));
      assertThat(listExcluded()).containsExactly("worker-" + VICTIM);
    }
    String jobId = submitJob(createSpec(Job.KMEANS));
    runUntil(() -> getLastStage(jobId).isRunning());
    assertThat(getLastStage(jobId).listLiveWorkers()).hasSize(WORKER_COUNT - 1);

    endFaults();
    simulator.runFor(Duration.ofSeconds(6));

    assertThat(listExcluded()).isEmpty();
    awaitEnd(jobId);
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void anExcludedWorkerShowsInTheClusterAndAmongTheStragglers() {
    startClusterFor(Job.KMEANS, WORKER_COUNT, WORKER_COUNT);
    startFault(Fault.SLOW_LINK, getWorker(VICTIM));
    runJob(Job.KMEANS);

    assertThat(awaitEnd(submitJob(createSpec(Job.KMEANS))).getStragglersList())
        .filteredOn(straggler -> straggler.getExcludedMillis() > 0)
        .extracting(Straggler::getNodeId)
        .containsExactly("worker-" + VICTIM);
    assertThat(client.call(ClusterService::getCluster).getWorkersList())
        .filteredOn(worker -> !worker.getExclusionReason().isEmpty())
        .extracting(worker -> worker.getInfo().getNodeId())
        .containsExactly("worker-" + VICTIM);
  }

  @Test
  void anImportKeepsAnExcludedHostOnlyUntilItHasListedItsOwnDisk() {
    startClusterFor(Job.KMEANS, WORKER_COUNT, WORKER_COUNT);
    startFault(Fault.SLOW_LINK, getWorker(VICTIM));
    runJob(Job.KMEANS);
    JobSpec.Builder spec = createSpec(Job.POINT_IMPORT);
    String directory = Path.of(spec.getInput().getLocation()).getParent().toString();
    spec.getInputBuilder().setLocation(directory).putOptions("file-count", "any");
    cluster.addLocalDirectory(directory);
    simulator.runFor(Duration.ofSeconds(2));

    String jobId = submitJob(spec);
    simulator.runFor(Duration.ofSeconds(6));

    assertThat(getJob(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(getJob(jobId).getStages(0).getAttemptCount()).isGreaterThan(1);
  }

  @Test
  void allWorkersOfAHostWithASlowLinkAreExcluded() {
    startClusterFor(Job.PAGERANK, 15, 5);
    startFault(Fault.SLOW_LINK, getWorker(VICTIM));

    runJob(Job.PAGERANK);

    assertThat(everExcluded).containsExactlyInAnyOrder("worker-3", "worker-8", "worker-13");
  }

  @ParameterizedTest
  @EnumSource
  void aNetworkThatIsSlowEverywhereExcludesNobody(Job job) {
    startClusterFor(job, WORKER_COUNT, WORKER_COUNT);
    cluster.listWorkers().forEach(worker -> setLinkNanosPerByte(worker, SLOW_NANOS_PER_BYTE / 20));

    runJob(job);

    assertThat(everExcluded).isEmpty();
  }

  @Test
  void workersThatAreAllPausedRepeatedlyStay() {
    startClusterFor(Job.KMEANS, WORKER_COUNT, WORKER_COUNT);
    isPausing = true;
    for (int index = 0; index < WORKER_COUNT; index++) {
      WorkerSlot worker = getWorker(index);
      pauseRepeatedly(worker, Duration.ofMillis(200 + 50L * index), Duration.ofMillis(300));
    }

    runJob(Job.KMEANS);

    assertThat(everExcluded).isEmpty();
  }

  @Test
  void aSlowProcessorAndASinglePauseExcludeNobody() {
    startClusterFor(Job.PAGERANK, WORKER_COUNT, WORKER_COUNT);
    getWorker(VICTIM).getProcess().setSlowdown(3);
    simulator.schedule(Duration.ofSeconds(1), getWorker(1).getProcess()::pause);
    simulator.schedule(Duration.ofSeconds(8), getWorker(1).getProcess()::resume);

    runJob(Job.PAGERANK);
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(everExcluded).isEmpty();
  }

  @Test
  void aJobKeepsAnExcludedWorkerThatHoldsTheOnlyCopy() {
    startClusterFor(Job.KMEANS, 4, 4);
    deleteInput(kMeans);
    startFault(Fault.REPEATED_PAUSES, getWorker(VICTIM));
    runJob(Job.KMEANS);
    assertThat(listExcluded()).containsExactly("worker-" + VICTIM);
    getWorker(0).losePower();

    runJob(Job.KMEANS);
  }

  private void startClusterFor(Job job, int workerCount, int hostCount) {
    createCluster(workerCount, hostCount, LARGE_MEMORY_BYTES);
    cluster.setThreadCount(1);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
    if (job == Job.PAGERANK || job == Job.KMEANS) {
      importDataset(createImportSpec(job == Job.PAGERANK ? workload : kMeans));
    }
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(job.computeSlowdown));
    watchExclusions();
  }

  private void watchExclusions() {
    everExcluded.addAll(listExcluded());
    simulator.schedule(Duration.ofMillis(100), this::watchExclusions);
  }

  private List<String> listExcluded() {
    return cluster.findLeader().getState().getWorkers().listWorkers().stream()
        .filter(worker -> !worker.getExclusionReason().isEmpty())
        .map(worker -> worker.getInfo().getNodeId())
        .toList();
  }

  private static JobSpec.Builder createImportSpec(Workload source) {
    return source.createSpec().clearAlgorithm().putTuning("split-bytes", "8000");
  }

  private JobSpec.Builder createSpec(Job job) {
    return switch (job) {
      case PAGERANK -> createStoredSpec(workload);
      case KMEANS -> attachCentroids(createStoredSpec(kMeans));
      case GRAPH_IMPORT -> createImportSpec(workload).setDatasetName("graph" + datasetCount++);
      case POINT_IMPORT -> createImportSpec(kMeans).setDatasetName("points" + datasetCount++);
    };
  }

  /** Checks the job's result, and returns its time. */
  private Duration runJob(Job job) {
    JobSpec.Builder spec = createSpec(job);
    long startNanos = simulator.nanoTime();
    JobView ended = awaitEnd(submitJob(spec));
    Duration time = Duration.ofNanos(simulator.nanoTime() - startNanos);
    assertThat(ended.getState())
        .as("%s", ended.getFailure())
        .isEqualTo(JobState.JOB_STATE_COMPLETE);
    if (job == Job.PAGERANK || job == Job.KMEANS) {
      (job == Job.PAGERANK ? workload : kMeans)
          .checkFinalResult(client.readRound(ended.getId(), false));
    }
    return time;
  }

  /** The fault begins after the next job has started. */
  private void startFault(Fault fault, WorkerSlot worker) {
    isPausing = fault == Fault.REPEATED_PAUSES;
    simulator.schedule(
        Duration.ofMillis(500),
        () -> {
          if (fault == Fault.SLOW_LINK) {
            setLinkNanosPerByte(worker, SLOW_NANOS_PER_BYTE);
          } else {
            pauseRepeatedly(worker, Duration.ofMillis(1800), Duration.ofMillis(200));
          }
        });
  }

  private void pauseRepeatedly(WorkerSlot worker, Duration pause, Duration run) {
    if (isPausing) {
      worker.getProcess().pause();
      simulator.schedule(pause, worker.getProcess()::resume);
      simulator.schedule(pause.plus(run), () -> pauseRepeatedly(worker, pause, run));
    }
  }

  private void endFaults() {
    isPausing = false;
    setLinkNanosPerByte(getWorker(VICTIM), 0);
  }

  private void setLinkNanosPerByte(WorkerSlot worker, long nanos) {
    cluster.getNetwork().setLinkNanosPerByte(worker.getHost(), nanos);
  }

  private WorkerSlot getWorker(int index) {
    return cluster.listWorkers().get(index);
  }
}
