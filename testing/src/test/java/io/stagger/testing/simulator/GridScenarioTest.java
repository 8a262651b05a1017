package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Grid;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageProgress;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.StageFactory;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader's side of slots, under an iteration that only counts rounds and never ends. */
class GridScenarioTest extends ShortageScenario {
  private static final int WORKER_COUNT = 4;
  private static final int UNIT_COUNT = 32;

  private final List<CountingStage> stages = new ArrayList<>();
  private String jobId;

  private static final class CountingStage implements Stage {
    private final StageContext context;
    private final JobSummary.Builder summary;
    private int missingBlockCount;
    private long cacheRebuildNanos;
    private boolean canCommit = true;

    CountingStage(StageContext context) {
      this.context = context;
      summary = context.getAssignment().getCheckpoint().getSummary().toBuilder();
    }

    @Override
    public void start() {
      Placement placement = context.getPlacement();
      for (int unit = 0; unit < placement.getPartitionCount(); unit++) {
        BlockRef block = context.getAssignment().getSource().getEntries(unit).getBlock();
        if (List.of(placement.getHomeSlot(unit), placement.getStandbySlot(unit))
                .contains(context.getWorkerIndex())
            && !context.getBlocks().isLocal(block.getId())) {
          missingBlockCount++;
          context.getBlocks().fetchBlock(block, () -> {});
        }
      }
      countRound();
    }

    private void countRound() {
      summary.setRounds(summary.getRounds() + 1);
      context.reportProgress(
          StageProgress.newBuilder()
              .setSummary(summary)
              .setCacheRebuildNanos(cacheRebuildNanos)
              .build());
      context.getEventLoop().schedule(Duration.ofMillis(100), this::countRound);
    }

    @Override
    public void onMessage(int sender, byte[] header, ByteBuffer payload) {}

    @Override
    public void onPlacementChanged(Placement previous, Placement current) {
      if (current.isLeaving(context.getWorkerIndex())) {
        context.reportHandedOver();
      }
      if (current.isHandoverRequested() && canCommit) {
        context.commit(
            CommitKind.COMMIT_KIND_HANDOVER,
            Manifest.newBuilder().setSequence(summary.getRounds()).setSummary(summary).build(),
            _ -> {});
      }
    }
  }

  @BeforeEach
  void startJob() {
    createCluster(3 * WORKER_COUNT, 3 * WORKER_COUNT, LARGE_MEMORY_BYTES);
    cluster.setThreadCount(2);
    cluster.setStageFactory(context -> {
      if (context.getAssignment().getKind() != StageKind.STAGE_KIND_ITERATE) {
        return StageFactory.createStage(context);
      }
      stages.add(new CountingStage(context));
      return stages.getLast();
    });
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    startWorkers(0, WORKER_COUNT);
    simulator.runFor(Duration.ofSeconds(1));
    awaitEnd(
        client
            .call(service ->
                service.submitJob(
                    kMeans
                        .createSpec()
                        .clearAlgorithm()
                        .setDatasetName("stored")
                        .putTuning("split-bytes", "1000")
                        .putTuning("partitions-per-worker", "" + UNIT_COUNT / WORKER_COUNT)
                        .build()))
            .getId());
    jobId = submitJob(createStoredSpec(kMeans));
    simulator.runFor(Duration.ofSeconds(2));
  }

  @Test
  void aJoinerTakesAVacantSlotAndItsBlocks() {
    getWorker(1).losePower();
    runUntil(() -> !getStage().getSlots().isLive(1));
    startWorkers(WORKER_COUNT, WORKER_COUNT + 1);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(getStage().getSlots().getWorker(1).getNodeId()).isEqualTo("worker-4");
    assertThat(stages.getLast().missingBlockCount).isPositive();
    assertThat(countAttempts()).isEqualTo(1);
    assertSlotsHoldTheirBlocks();
  }

  @Test
  void aNewGridWaitsUntilItIsWorthTheCaches() {
    stages.forEach(stage -> stage.cacheRebuildNanos = Duration.ofSeconds(10).toNanos());
    simulator.runFor(Duration.ofSeconds(2));
    startWorkers(WORKER_COUNT, 2 * WORKER_COUNT);

    simulator.runFor(Duration.ofSeconds(18));
    assertThat(countAttempts()).isEqualTo(1);
    simulator.runFor(Duration.ofSeconds(12));
    assertThat(countAttempts()).isEqualTo(2);
  }

  @Test
  void aWorkerThatWasDeclaredDownIsBoundAgain() {
    getWorker(1).getProcess().pause();
    simulator.runFor(Duration.ofSeconds(15));
    getWorker(1).getProcess().resume();
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(getStage().getSlots().isLive(1)).isTrue();
    assertThat(stages.getLast().context.getPlacement().getBindingEpoch(1)).isEqualTo(2);
    assertThat(stages).hasSize(WORKER_COUNT + 1);
    assertThat(countAttempts()).isEqualTo(1);
  }

  @Test
  void doubledWorkersGetTheirBlocksBeforeAHandoverThatKeepsEveryRound() {
    long roundCount = stages.getFirst().summary.getRounds();
    startWorkers(WORKER_COUNT, 2 * WORKER_COUNT);
    simulator.runFor(Duration.ofSeconds(4));

    assertThat(countAttempts()).isEqualTo(2);
    assertThat(getStage().getAssignment().getCheckpoint().getSummary().getRounds())
        .isGreaterThan(roundCount);
    assertThat(stages.subList(WORKER_COUNT, stages.size()))
        .hasSize(2 * WORKER_COUNT)
        .allMatch(stage -> stage.missingBlockCount == 0);
    List<Integer> homes = getStage().getAssignment().getGrid().getHomeSlotsList();
    for (int slot = 0; slot < 2 * WORKER_COUNT; slot++) {
      assertThat(Collections.frequency(homes, slot)).isBetween(3, 5);
    }
    simulator.runFor(Duration.ofMinutes(3));
    assertThat(countAttempts()).isEqualTo(2);
  }

  @Test
  void aDrainingWorkerLeavesItsSlotOnceItHasHandedOver() {
    drainSlot(2);
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(getStage().getSlots().isLive(2)).isFalse();
    assertThat(countAttempts()).isEqualTo(1);
  }

  @Test
  void aJoinerTakesAVacantSlotWhileAHandoverIsDelayed() {
    stages.forEach(stage -> stage.canCommit = false);
    startWorkers(WORKER_COUNT, 2 * WORKER_COUNT);
    runUntil(() -> getStage().getSlots().isHandoverRequested());
    getWorker(1).losePower();
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(stages).hasSize(WORKER_COUNT + 1);
  }

  @Test
  void aUnitWhoseSlotsBothLeaveCausesAHandover() {
    Grid grid = getStage().getAssignment().getGrid();
    drainSlot(grid.getHomeSlots(0));
    drainSlot(grid.getStandbySlots(0));
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(getStage().getAssignment().getMembersCount()).isEqualTo(WORKER_COUNT - 2);
    assertThat(getStage().getAssignment().getCheckpoint().getSummary().getRounds()).isPositive();
    assertSlotsHoldTheirBlocks();
  }

  @Test
  void aSlotThatStaysVacantEndsTheGrid() {
    getWorker(1).losePower();
    simulator.runFor(Duration.ofSeconds(80));
    assertThat(countAttempts()).isEqualTo(1);
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(getStage().getAssignment().getMembersCount()).isEqualTo(WORKER_COUNT - 1);
    assertThat(getStage().getAssignment().hasCheckpoint()).isTrue();
  }

  @Test
  void aWorkerWithMoreThreadsGetsMoreUnits() {
    cluster.setThreadCount(8);
    startWorkers(WORKER_COUNT, WORKER_COUNT + 1);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(getStage().getAssignment().getMembers(WORKER_COUNT).getThreadCount()).isEqualTo(8);
    assertThat(
            Collections.frequency(
                getStage().getAssignment().getGrid().getHomeSlotsList(), WORKER_COUNT))
        .isBetween(UNIT_COUNT / 2 - 2, UNIT_COUNT / 2 + 2);
  }

  @Test
  void aCommitWhoseBlockHasLostAHolderIsRepaired() {
    StageContext context =
        stages.stream()
            .filter(stage -> stage.context.getWorkerIndex() == 0)
            .findAny()
            .orElseThrow()
            .context;
    List<BlockRef> written = new ArrayList<>();
    context
        .getBlocks()
        .write(
            context.getBlocks().createBlockId(0),
            MemorySegment.ofArray(new byte[100]),
            new int[] {0, 1},
            written::add);
    runUntil(() -> !written.isEmpty());
    getWorker(1).losePower();
    runUntil(() -> !getStage().getSlots().isLive(1));

    Manifest.Builder manifest = Manifest.newBuilder();
    manifest.addEntriesBuilder().setBlock(written.getFirst());
    List<Boolean> outcomes = new ArrayList<>();
    context.commit(CommitKind.COMMIT_KIND_CHECKPOINT, manifest.build(), outcomes::add);
    runUntil(() -> !outcomes.isEmpty());

    assertThat(outcomes).containsExactly(true);
    assertThat(getBlocks().listLiveHolders(written.getFirst().getId())).hasSize(2);
  }

  private void drainSlot(int slot) {
    String nodeId = getStage().getSlots().getWorker(slot).getNodeId();
    client.call(service -> service.drainWorker(nodeId));
  }

  private void assertSlotsHoldTheirBlocks() {
    JobStage stage = getStage();
    Grid grid = stage.getAssignment().getGrid();
    for (int unit = 0; unit < grid.getHomeSlotsCount(); unit++) {
      assertThat(getBlocks().listLiveHolders(stage.getSource().getEntries(unit).getBlock()))
          .contains(
              stage.getSlots().getWorker(grid.getHomeSlots(unit)),
              stage.getSlots().getWorker(grid.getStandbySlots(unit)));
    }
  }

  private void startWorkers(int start, int end) {
    cluster.listWorkers().subList(start, end).forEach(NodeSlot::startIfStopped);
  }

  private WorkerSlot getWorker(int slot) {
    WorkerInfo worker = getStage().getSlots().getWorker(slot);
    return cluster.listWorkers().get(worker.getPort());
  }

  private JobStage getStage() {
    return getLastStage(jobId);
  }

  private int countAttempts() {
    return getStage().getRecord().getView().getAttemptCount();
  }

  private BlockTable getBlocks() {
    return cluster.findLeader().getState().getBlocks();
  }
}
