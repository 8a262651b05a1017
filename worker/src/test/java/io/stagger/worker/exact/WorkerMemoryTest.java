package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.stage.StageContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two workers with about 90 points each, whose model leaves little or much of their memory. */
class WorkerMemoryTest {
  private static final long MEMORY_BYTES = 1 << 20;

  /** The state of one worker's points, but not of both. */
  private static final long TIGHT_BYTES = 3000;

  @ParameterizedTest
  @CsvSource({"false, 0, false", "true, 0, true", "false, 1, true"})
  void cachedPointsAreReleasedBeforeTheModelNeedsTheirMemory(
      boolean isTight, int outOfMemoryCount, boolean isReleased) {
    ExactScenario scenario = createScenario(isTight);
    scenario.outOfMemoryCount = outOfMemoryCount;
    Map<BlockId, BlockContent> imported = new HashMap<>();
    List<BlockRef> durableBlocks = new ArrayList<>();
    List<StageContext> contexts = new ArrayList<>();
    scenario.contextObserver =
        context -> {
          contexts.add(context);
          PointLayout points = PointLayout.of(context.getAssignment().getSource());
          for (int partition : context.getPlacement().listPartitions(context.getWorkerIndex())) {
            BlockRef block = points.getBlock(partition);
            var content = BlockContent.ofMemory(scenario.harness.readBlock(block));
            imported.put(block.getId(), content);
            context.getJobCache().put(block.getId(), content);
            context
                .getBlocks()
                .writeInBackground(block, content, new int[] {0, 1}, durableBlocks::add);
          }
        };

    scenario.startAttempt();
    scenario.harness.runUntil(() -> scenario.taskCounts.containsKey("map"));

    // The write of a block keeps it in memory too.
    assertThat(durableBlocks.size() >= 16).isEqualTo(isReleased);
    scenario.finishAndVerify();
    assertThat(contexts.stream().flatMap(context -> context.getJobCache().values().stream()))
        .filteredOn(imported::containsValue)
        .hasSize(isReleased ? 0 : 32);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupsNeedMemoryForTheirState(boolean isTight) {
    ExactScenario scenario = createScenario(isTight);
    scenario.startAttempt();
    scenario.runUntilRound(3);

    scenario.harness.getProcess(1).pause();
    long endNanos = scenario.harness.getSimulator().nanoTime() + Duration.ofSeconds(3).toNanos();
    scenario.harness.runUntil(() -> scenario.harness.getSimulator().nanoTime() > endNanos);

    assertThat(scenario.taskCounts.containsKey("rebuild")).isEqualTo(!isTight);
    scenario.harness.getProcess(1).resume();
    scenario.finishAndVerify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stolenSlicesNeedMemoryForTheirState(boolean isTight) {
    ExactScenario scenario = createScenario(isTight);
    scenario.startAttempt();
    scenario.harness.getProcess(1).setSlowdown(10);

    scenario.finishAndVerify();

    int stolenCount =
        scenario.deliveries.stream()
            .filter(delivery -> delivery.sender() == 1)
            .mapToInt(ExactScenario.Delivery::getGrantSize)
            .sum();
    assertThat(stolenCount > 4).isEqualTo(!isTight);
  }

  /** A streaming import drops a block from the cache once it is written, which may fail. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void mapsWaitForTheQueuedWritesOfAStreamingImport(int writeSeconds) {
    ExactScenario scenario = createScenario(true, 3);
    scenario.contextObserver =
        context -> {
          PointLayout points = PointLayout.of(context.getAssignment().getSource());
          for (int partition = 0; partition < points.getPartitionCount(); partition++) {
            BlockRef block = points.getBlock(partition);
            if (!context.getBlocks().isLocal(block.getId())) {
              context
                  .getJobCache()
                  .put(block.getId(), BlockContent.ofMemory(scenario.harness.readBlock(block)));
              context
                  .getEventLoop()
                  .schedule(
                      Duration.ofSeconds(writeSeconds),
                      () -> context.getJobCache().remove(block.getId()));
            }
          }
        };

    scenario.startAttempt();
    scenario.harness.runUntil(() -> scenario.taskCounts.containsKey("map"));

    assertThat(Duration.ofNanos(scenario.harness.getSimulator().nanoTime()).toSeconds())
        .isEqualTo(Math.min(writeSeconds, 5));
    scenario.finishAndVerify();
  }

  private static ExactScenario createScenario(boolean isTight) {
    return createScenario(isTight, 2);
  }

  private static ExactScenario createScenario(boolean isTight, int workerCount) {
    HashChainJob job =
        new HashChainJob(12, true) {
          @Override
          public long estimateModelMemoryBytes() {
            return isTight ? MEMORY_BYTES - TIGHT_BYTES : 0;
          }
        };
    var scenario =
        new ExactScenario(
            new StageHarness(1, workerCount, 1, 1, MEMORY_BYTES), workerCount, 16, job);
    scenario.spec.putTuning("slices-per-thread", "16");
    return scenario;
  }
}
