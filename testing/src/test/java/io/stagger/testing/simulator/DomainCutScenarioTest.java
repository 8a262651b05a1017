package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.formats.location.FileCount;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.StagedOutput;
import io.stagger.testing.simulator.SimulatedCluster.CoordinatorSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/**
 * Jobs complete while two failure domains, which both reach the leader, are cut from each other.
 */
class DomainCutScenarioTest extends CutScenario {
  /** Without a fault, each of these jobs takes less than a second. */
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private static final String JOB_JSON = "{\"%s\": 1}".formatted(StagedOutput.JOB_FILE_FIELD);

  enum Algorithm {
    PAGERANK,
    KMEANS
  }

  enum Phase {
    BEFORE_IMPORT,
    DURING_IMPORT,
    BEFORE_ITERATION,
    DURING_ITERATION
  }

  private Workload getWorkload(Algorithm algorithm) {
    return algorithm == Algorithm.KMEANS ? kMeans : workload;
  }

  private JobView assertCompletes(String jobId, Workload source) {
    setComputeSlowdown(1);
    JobView job = assertCompletesWithin(LIMIT, jobId);
    source.checkFinalResult(client.readRound(jobId, false));
    return job;
  }

  private void assertRemovedOneSide() {
    assertThat(Set.copyOf(listRemovedWorkers()))
        .isIn(List.of(Set.copyOf(domains.get(0)), Set.copyOf(domains.get(1))));
  }

  @CartesianTest
  void jobCompletesWithoutOneSide(
      @CartesianTest.Enum Algorithm algorithm, @CartesianTest.Enum Phase phase) {
    startDomains(6, 6, 2, 2);
    Workload source = getWorkload(algorithm);
    if (phase == Phase.BEFORE_ITERATION) {
      importDataset(source.createSpec().putTuning("split-bytes", "4000"));
    }
    JobSpec.Builder spec = createSpec(source);
    String jobId =
        switch (phase) {
          case BEFORE_IMPORT -> submitJob(spec);
          case DURING_IMPORT -> startImport(spec);
          case BEFORE_ITERATION -> submitJob(spec.clearInput().setDatasetName("stored"));
          case DURING_ITERATION -> startIteration(spec);
        };
    cutFirstDomains();

    assertCompletes(jobId, source);

    assertRemovedOneSide();
  }

  private String startImport(JobSpec.Builder spec) {
    setComputeSlowdown(100);
    String jobId = submitJob(spec);
    simulator.runFor(Duration.ofMillis(500));
    assertThat(getLastStage(jobId).hasDurableInput()).isFalse();
    return jobId;
  }

  @CartesianTest
  void iterationKeepsItsAttemptAndRegainsTheWorkers(@CartesianTest.Enum Algorithm algorithm) {
    startDomains(3, 3, 3, 3);
    String jobId = startIteration(createSpec(getWorkload(algorithm)));
    setComputeSlowdown(3_000);
    cutFirstDomains();
    runUntil(() -> getLastStage(jobId).listLiveWorkers().size() == 9);

    cluster.getNetwork().healLinks();
    simulator.runFor(Duration.ofSeconds(40));

    assertThat(getState().getCuts().listCuts()).isEmpty();
    assertThat(getLastStage(jobId).listLiveWorkers()).hasSize(12);
    assertThat(assertCompletes(jobId, getWorkload(algorithm)).getStages(1).getAttemptCount())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportCompletes(boolean isOnWorkers, @TempDir Path directory) throws IOException {
    startDomains(6, 6, 2, 2);
    var search = new BreadthFirstWorkload(directory, simulator.createRandom());
    String jobId = awaitEnd(submitJob(createSpec(search))).getId();
    cutFirstDomains();
    Path output = directory.resolve("output");
    ExportSpec.Builder export = ExportSpec.newBuilder().setSourceJobId(jobId);

    if (isOnWorkers) {
      export
          .setLocation(output.toString())
          .putOptions(ExportOptions.ON_WORKERS, "true")
          .putOptions(ExportOptions.JOB_JSON, JOB_JSON);
      assertCompletesWithin(LIMIT, submitJob(JobSpec.newBuilder().setExport(export)));
    } else {
      try (StagedOutput staged = StagedOutput.create(output.toString(), false)) {
        export.setLocation(staged.getStagingLocation());
        assertCompletesWithin(LIMIT, submitJob(JobSpec.newBuilder().setExport(export)));
        staged.publish(JOB_JSON.getBytes(StandardCharsets.UTF_8));
      }
    }

    search.checkExportedResult(output);
  }

  /** Without either side, some shards could be missing. */
  @CartesianTest
  void importOfMachineLocalFilesCompletesOverRelays(@CartesianTest.Enum Algorithm algorithm) {
    startDomains(4, 4, 2, 2);
    JobSpec.Builder spec = createSpec(getWorkload(algorithm));
    Path file = Path.of(spec.getInput().getLocation());
    cluster.addLocalDirectory(file.getParent().toString());
    spec.getInputBuilder()
        .setLocation(file.getParent().toString())
        .putOptions(FileCount.OPTION, "any");
    simulator.runFor(Duration.ofSeconds(1));
    cutFirstDomains();

    String jobId = submitJob(spec);
    runUntil(() -> getLastStage(jobId).hasDurableInput());

    assertThat(
            committedEntries.reversed().stream()
                .map(LogEntry::getStartAttempt)
                .filter(start -> start.getKind() == StageKind.STAGE_KIND_IMPORT)
                .findFirst()
                .orElseThrow()
                .getExcludedIncarnationsList())
        .isEmpty();
    assertCompletes(jobId, getWorkload(algorithm));
  }

  @Test
  void repairCopiesAroundTheCut() {
    startDomains(10, 10, 2, 1);
    importDataset(workload.createSpec().putTuning("split-bytes", "400"));
    cutFirstDomains();
    domains.get(2).forEach(WorkerSlot::losePower);
    BlockTable blocks = getState().getBlocks();
    runUntil(() -> !blocks.listUnderReplicatedBlocks().isEmpty());

    simulator.runFor(LIMIT);

    assertThat(blocks.listUnderReplicatedBlocks()).isEmpty();
  }

  @Test
  void jobCompletesAlthoughOnlyOneDirectionIsCut() {
    startDomains(6, 6, 2, 2);
    cutOneWay(domains.get(0), domains.get(1));

    assertCompletes(submitJob(createSpec(workload)), workload);
  }

  @Test
  void jobCompletesAlthoughTheCutHealsForAMomentEveryTwentyFiveSeconds() {
    startDomains(6, 6, 2, 2);
    String jobId = startIteration(createSpec(workload));
    setComputeSlowdown(3_000);
    for (int cycle = 0; cycle < 3; cycle++) {
      cutFirstDomains();
      simulator.runFor(Duration.ofSeconds(25));
      assertThat(getLastStage(jobId).listLiveWorkers()).hasSize(10);
      cluster.getNetwork().healLinks();
      simulator.runFor(Duration.ofSeconds(1));
    }
    cutFirstDomains();

    assertCompletes(jobId, workload);

    assertThat(committedEntries).filteredOn(LogEntry::hasRemoveMembers).hasSize(1);
  }

  @Test
  void pointImportCompletesAlthoughAWorkerRestartsEveryFiveSeconds() {
    startDomains(6, 6, 2, 2);
    cutFirstDomains();
    String jobId = submitJob(createSpec(kMeans));
    for (int cycle = 1; cycle <= 6; cycle++) {
      WorkerSlot worker = domains.get(cycle % 4).getFirst();
      simulator.schedule(
          Duration.ofSeconds(5L * cycle), () -> restartWorker(worker, LARGE_MEMORY_BYTES));
    }

    assertCompletes(jobId, kMeans);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 10})
  void jobCompletesAcrossAnElection(int electionSeconds) {
    startDomains(6, 6, 2, 2);
    String jobId = startIteration(createSpec(workload));
    setComputeSlowdown(3_000);
    cutFirstDomains();
    simulator.runFor(Duration.ofSeconds(electionSeconds));
    cluster.findLeader().losePower();

    assertCompletes(jobId, workload);

    assertRemovedOneSide();
  }

  @Test
  void newLeaderAvoidsTheCutAtOnce() {
    startDomains(6, 6, 2, 2);
    cutFirstDomains();
    assertCompletes(submitJob(createSpec(workload)), workload);
    cluster.findLeader().losePower();
    simulator.runFor(Duration.ofMinutes(1));

    assertCompletesWithin(Duration.ofSeconds(3), submitJob(createSpec(workload)));
  }

  /** The side that the first leader has excluded is the only one that answers the second. */
  @Test
  void jobChangesSidesIfTheNewLeaderReachesOnlyTheExcludedOne() {
    startDomains(4, 4, 4, 4);
    String jobId = startIteration(createSpec(workload));
    setComputeSlowdown(3_000);
    cutFirstDomains();
    runUntil(() -> !listRemovedWorkers().isEmpty());
    List<WorkerSlot> kept = domains.get(domains.get(0).containsAll(listRemovedWorkers()) ? 1 : 0);
    CoordinatorSlot leader = cluster.findLeader();
    List<CoordinatorSlot> followers = new ArrayList<>(cluster.listCoordinators());
    followers.remove(leader);
    cutBothWays(followers, kept);
    leader.losePower();

    assertCompletes(jobId, workload);
  }

  @CartesianTest
  void jobCompletesAlthoughTheSidesAreNoFailureDomains(@CartesianTest.Enum Algorithm algorithm) {
    startDomains(IntStream.generate(() -> 1).limit(16).toArray());
    List<WorkerSlot> workers = cluster.listWorkers();
    cutBothWays(workers.subList(0, 6), workers.subList(6, 11));

    assertCompletes(submitJob(createSpec(getWorkload(algorithm))), getWorkload(algorithm));

    assertThat(listRemovedWorkers()).containsExactlyInAnyOrderElementsOf(workers.subList(6, 11));
  }

  @Test
  void jobCompletesAlthoughEachOfTwoDomainsIsCutFromTwoOthers() {
    startDomains(3, 3, 3, 3, 3);
    for (int first = 0; first < 2; first++) {
      cutBothWays(domains.get(first), domains.get(2));
      cutBothWays(domains.get(first), domains.get(3));
    }

    assertCompletes(submitJob(createSpec(workload)), workload);
  }
}
