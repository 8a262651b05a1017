package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job loses no more workers than a fault requires, and none that it needs. */
class ExclusionScenarioTest extends CutScenario {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  @Test
  void healthyClusterProbesNoLink() {
    startDomains(3, 3, 3);

    assertCompletesCorrectly(submitJob(createSpec(workload)));

    assertThat(cluster.getNetwork().getProbeCount()).isZero();
  }

  @Test
  void networkThatIsSlowEverywhereExcludesNobody() {
    startDomains(3, 3, 3);
    String jobId = startIteration(createSpec(workload));
    cluster.getNetwork().setDelay(Duration.ofMillis(2_500), Duration.ofMillis(2_600));
    simulator.runFor(Duration.ofMinutes(1));
    cluster.getNetwork().setDelay(Duration.ofNanos(50_000), Duration.ofNanos(500_000));

    assertCompletesCorrectly(jobId);

    assertThat(cluster.getNetwork().getProbeCount()).isPositive();
    assertThat(committedEntries).noneMatch(LogEntry::hasUpdateCuts);
  }

  @Test
  void shortCutExcludesNobody() {
    startDomains(3, 3, 3);
    String jobId = startIteration(createSpec(workload));
    cutFirstDomains();
    simulator.runFor(Duration.ofSeconds(4));
    cluster.getNetwork().healLinks();

    assertCompletesCorrectly(jobId);

    assertThat(committedEntries).noneMatch(LogEntry::hasUpdateCuts);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8})
  void workerThatReachesNoPeerIsTheOnlyOneExcluded(int index) {
    startDomains(3, 3, 3);
    String jobId = startIteration(createSpec(workload));
    List<WorkerSlot> others = new ArrayList<>(cluster.listWorkers());
    WorkerSlot faulty = others.remove(index);
    cutBothWays(List.of(faulty), others);
    setComputeSlowdown(3_000);
    simulator.runFor(Duration.ofSeconds(15));
    setComputeSlowdown(1);

    assertCompletesWithin(LIMIT, jobId);

    assertThat(listRemovedWorkers()).containsExactly(faulty);
  }

  @Test
  void cutBetweenTwoHostsExcludesNoOtherHostOfTheirDomains() {
    startDomains(3, 3, 3);
    cutBothWays(domains.get(0).subList(0, 1), domains.get(1).subList(0, 1));

    assertCompletesWithin(LIMIT, submitJob(createSpec(workload).putTuning("group-size", "9")));

    assertThat(listRemovedWorkers()).hasSize(1);
  }

  @Test
  void cutBetweenTheOnlyTwoDomainsExcludesNobody() {
    startDomains(4, 4);
    String jobId = startIteration(createSpec(workload));
    cutFirstDomains();
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(listRemovedWorkers()).isEmpty();
    assertThat(getJob(jobId).getWaitReason()).contains("cannot reach");

    cluster.getNetwork().healLinks();
    assertCompletesCorrectly(jobId);
  }

  /** Some blocks have their only copies in the first domain, and some in the second. */
  @Test
  void storedDatasetStaysReadableAfterTheLossOfAThirdDomain() {
    startDomains(4, 4, 2, 2);
    importDataset(workload.createSpec().putTuning("split-bytes", "400"));
    deleteInput(workload);
    cutFirstDomains();
    domains.get(2).forEach(WorkerSlot::losePower);
    BlockTable blocks = getState().getBlocks();
    runUntil(() -> !blocks.listUnderReplicatedBlocks().isEmpty());
    String jobId = submitJob(createStoredSpec(workload));

    assertCompletesWithin(Duration.ofSeconds(60), jobId);

    workload.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void sideStaysUntilItsBlocksHaveACopyElsewhere() {
    startDomains(1, 1, 1, 1, 1, 1, 1, 1, 1);
    String jobId = startIteration(createSpec(workload).putTuning("group-size", "3"));
    List<WorkerSlot> slots =
        getLastStage(jobId).listLiveWorkers().stream().map(this::getWorker).toList();
    List<List<WorkerSlot>> sides = List.of(slots.subList(0, 3), slots.subList(3, 6));
    assertThat(sides).allMatch(side -> hasAllCopiesOfABlock(side, jobId));
    setComputeSlowdown(3_000);
    cutBothWays(sides.get(0), sides.get(1));

    runUntil(() -> !listRemovedWorkers().isEmpty());

    assertThat(hasAllCopiesOfABlock(listRemovedWorkers(), jobId)).isFalse();
  }

  private boolean hasAllCopiesOfABlock(List<WorkerSlot> side, String jobId) {
    BlockTable blocks = getState().getBlocks();
    return BlockTable.listBlockIds(getLastStage(jobId).getSource()).stream()
        .anyMatch(block ->
            blocks.listLiveHolders(block).stream().map(this::getWorker).allMatch(side::contains));
  }

  /** The client uploads its file after this failure. */
  @Test
  void invisibleInputIsReportedDuringACut(@TempDir Path directory) {
    startDomains(3, 3, 3);
    cutFirstDomains();
    JobSpec.Builder spec = createSpec(workload).setDeadlineMillis(LIMIT.toMillis());
    spec.getInputBuilder().setLocation(directory.resolve("absent.tsv").toString());

    assertThat(awaitEnd(submitJob(spec)).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
  }

  /** A host that is down could have the input too, and the job would wait two minutes for it. */
  @Test
  void invisibleInputIsReportedAlthoughAWorkerReachesNoPeer(@TempDir Path directory) {
    startDomains(3, 3, 3);
    cutBothWays(cluster.listWorkers().subList(0, 1), cluster.listWorkers().subList(1, 9));
    JobSpec.Builder spec = createSpec(workload).setDeadlineMillis(180_000);
    spec.getInputBuilder().setLocation(directory.resolve("absent.tsv").toString());

    assertThat(awaitEnd(submitJob(spec)).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
  }

  @Test
  void lossOfAnotherHolderBringsNoExcludedWorkerBack() {
    startDomains(3, 3, 3, 3);
    String jobId = startIteration(createSpec(workload).putTuning("group-size", "12"));
    setComputeSlowdown(3_000);
    cutFirstDomains();
    runUntil(() -> !listRemovedWorkers().isEmpty());

    domains.get(2).forEach(WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(20));
    setComputeSlowdown(1);

    assertThat(assertCompletesWithin(LIMIT, jobId).getStages(1).getAttemptCount()).isEqualTo(1);
    assertThat(committedEntries).filteredOn(LogEntry::hasRemoveMembers).hasSize(1);
    workload.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void snapshotKeepsTheCuts() {
    startDomains(3, 3, 3);
    cutFirstDomains();
    assertCompletesWithin(LIMIT, submitJob(createSpec(workload)));

    assertThat(ClusterState.fromSnapshot(getState().toSnapshot()).getCuts().listCuts())
        .hasSize(1)
        .isEqualTo(getState().getCuts().listCuts());
  }
}
