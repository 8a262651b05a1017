package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers announce their stop, and their machines then vanish with their disks. */
class PreemptionScenarioTest extends EphemeralScenario {
  private static final Duration NOTICE = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aThirdOfTheWorkersHandOverTogether(boolean losesLeader) {
    startPools(5, 15, 2);
    importDatasets(5);
    List<WorkerSlot> victims = List.copyOf(cluster.listWorkers().subList(0, 5));

    victims.forEach(WorkerSlot::requestStop);
    if (losesLeader) {
      simulator.runFor(Duration.ofMillis(150));
      cluster.findLeader().losePower();
    }
    awaitExits(victims, Duration.ofSeconds(losesLeader ? 10 : 3));

    assertCopyCount(2);
    assertCompletesCorrectly(submitJob(createStoredSpec(workload)));
  }

  @Test
  void halfOfAPoolHandsOverDuringAJob() {
    startPools(3, 12, 2);
    importDataset(kMeans.createSpec());
    setSlowdown(100);
    String jobId = submitJob(attachCentroids(createStoredSpec(kMeans)));
    runUntil(() -> getLastStage(jobId).isRunning());

    List.of(0, 3).forEach(index -> preemptWorker(cluster.listWorkers().get(index)));
    simulator.runFor(NOTICE);

    assertCopyCount(2);
    setSlowdown(1);
    assertThat(awaitEnd(jobId).getFailure().getMessage()).isEmpty();
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void blocksWithoutASafeCopyGoFirst() {
    startPools(4, 4, 2);
    importDatasets(30);
    cluster.getNetwork().setDelay(Duration.ofMillis(100), Duration.ofMillis(100));
    cluster.listWorkers().subList(0, 2).forEach(WorkerSlot::requestStop);
    runUntil(() -> getState().getWorkers().listSchedulable().size() == 2);
    BlockTable blocks = getState().getBlocks();
    List<BlockId> unsafe = listBlocksWithCopies(blocks, 0);
    List<BlockId> single = listBlocksWithCopies(blocks, 1);
    assertThat(unsafe).hasSizeGreaterThan(16);
    assertThat(single).hasSizeGreaterThan(32);

    runUntil(() -> listBlocksWithCopies(blocks, 0).isEmpty());

    // Two targets have eight transfers, which the last unsafe blocks may share with others.
    assertThat(single.stream().filter(block -> !blocks.isUnderReplicated(block)))
        .hasSizeLessThanOrEqualTo(16);
  }

  @Test
  void aWorkerStaysUntilAnotherCanTakeItsBlocks() {
    startPools(3, 2, 2);
    importDatasets(0);
    WorkerSlot victim = cluster.listWorkers().getFirst();

    victim.requestStop();
    simulator.runFor(NOTICE);
    assertThat(victim.getProcess().isAlive()).isTrue();

    addWorker();
    awaitExits(List.of(victim), Duration.ofSeconds(5));
    assertCopyCount(2);
  }

  @Test
  void aJobWithFewPartitionsMovesToTheReplacementOfAPool(@TempDir Path directory)
      throws IOException {
    kMeans = new KMeansWorkload(directory, simulator.createRandom());
    startPools(2, 2, 2);
    importDataset(kMeans.createSpec().putTuning("partitions-per-worker", "1"));
    IntStream.range(0, 6).forEach(_ -> addWorker());
    simulator.runFor(Duration.ofSeconds(5));
    setSlowdown(2000);
    String jobId = submitJob(attachCentroids(createStoredSpec(kMeans)));
    runUntil(() -> getLastStage(jobId).isRunning());
    IntStream.range(0, 2).forEach(_ -> addWorker());
    runUntil(() -> getState().getWorkers().listSchedulable().size() == 10);

    List<WorkerSlot> victims =
        IntStream.of(1, 3, 5, 7).mapToObj(cluster.listWorkers()::get).toList();
    victims.forEach(WorkerSlot::requestStop);
    runUntil(() -> victims.stream().noneMatch(victim -> victim.getProcess().isAlive()));

    assertThat(getJob(jobId).getStages(0).getAttemptCount()).isEqualTo(2);
    setSlowdown(1);
    awaitEnd(jobId);
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void aNewLeaderCountsNoCopyOfAWorkerThatHasNotAnswered() {
    startPools(4, 4, 2);
    importDatasets(3);
    WorkerSlot victim = cluster.listWorkers().getFirst();
    client.call(service -> service.drainWorker("worker-0"));
    runUntil(() -> !getState().getBlocks().hasNeededCopy("worker-0"));
    cluster.findLeader().losePower();
    cluster.listWorkers().get(1).getProcess().pause();
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);

    victim.requestStop();
    awaitExits(List.of(victim), NOTICE);

    assertThat(getState().getWorkers().listSchedulable()).hasSize(2);
    assertCopyCount(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNoticeEndsWithItsProcessButADrainDoesNot(boolean isDrained) {
    startPools(3, 3, 2);
    WorkerSlot worker = cluster.listWorkers().getFirst();
    worker.requestStop();
    awaitExits(List.of(worker), NOTICE);
    if (isDrained) {
      client.call(service -> service.drainWorker("worker-0"));
    }

    worker.startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(getState().getWorkers().listSchedulable()).hasSize(isDrained ? 2 : 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartOfAnotherWorkerCopiesNothingUnlessItStaysDown(boolean returns) {
    startCluster(4, LARGE_MEMORY_BYTES);
    importDatasets(2);
    WorkerSlot worker = cluster.listWorkers().getFirst();

    worker.requestStop();
    awaitExits(List.of(worker), Duration.ofMillis(100));
    simulator.runFor(Duration.ofSeconds(8));
    if (returns) {
      worker.startIfStopped();
    }
    simulator.runFor(Duration.ofSeconds(12));

    assertCopyCount(2);
    BlockTable blocks = getState().getBlocks();
    assertThat(blocks.listHeldBlocks("worker-0"))
        .isNotEmpty()
        .allMatch(block -> blocks.listHolders(block).size() == (returns ? 2 : 3));
  }

  @Test
  void threeCopiesSurviveTwoSuddenLosses() {
    startPools(4, 4, 3);
    importDatasets(3);
    simulator.runFor(Duration.ofSeconds(10));
    assertCopyCount(3);

    cluster.listWorkers().subList(0, 2).forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(15));

    assertCopyCount(2);
    assertCompletesCorrectly(submitJob(createStoredSpec(workload)));
  }

  /**
   * Every fifth step is a burst. Every fourth has no notice, and an empty machine follows each
   * loss.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void jobsCompleteAndRecordsStayFewUnderContinuousChurn(long seed) {
    startPools(5, 9, 2);
    importDatasets(1);
    var random = new SplittableRandom(seed);
    List<WorkerSlot> candidates = new ArrayList<>(cluster.listWorkers());

    for (int step = 1; step <= 20; step++) {
      String jobId = submitJob(step % 2 == 0 ? workload.createSpec() : createStoredSpec(workload));
      simulator.runFor(Duration.ofMillis(random.nextInt(300)));
      Collections.shuffle(candidates, random);
      for (int count = step % 5 == 0 && step % 4 != 0 ? 3 : 1; count > 0; count--) {
        if (step % 4 == 0) {
          candidates.removeFirst().losePower();
        } else {
          preemptWorker(candidates.removeFirst());
        }
        addWorker();
        candidates.add(cluster.listWorkers().getLast());
      }
      simulator.runFor(Duration.ofSeconds(15));
      assertCompletesCorrectly(jobId);
      assertCopyCount(2);
    }

    assertIndexesMatch(ClusterState.fromSnapshot(getState().toSnapshot()));
    simulator.runFor(Duration.ofSeconds(125));
    assertThat(listWorkerIds())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, cluster.listWorkers().size())
                .filter(index -> candidates.contains(cluster.listWorkers().get(index)))
                .mapToObj(index -> "worker-" + index)
                .toList());
  }

  private void preemptWorker(WorkerSlot worker) {
    worker.requestStop();
    simulator.schedule(NOTICE.dividedBy(3), worker::losePower);
  }

  private void awaitExits(List<WorkerSlot> workers, Duration timeout) {
    simulator.runUntil(
        () -> workers.stream().noneMatch(worker -> worker.getProcess().isAlive()), timeout);
  }

  private static List<BlockId> listBlocksWithCopies(BlockTable blocks, int safeCopyCount) {
    return blocks.listUnderReplicatedBlocks().stream()
        .filter(block -> blocks.countSchedulableCopies(block) == safeCopyCount)
        .toList();
  }
}
