package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import io.stagger.worker.exact.HashChainJob.Model;
import io.stagger.worker.node.StageHarness;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The number of tables on a worker does not depend on the number of its slices. */
class BoundedTablesTest {
  /** Adds a row of 40 KiB, which changes in every round and is not part of the model. */
  private static final class DenseJob extends HashChainJob {
    private static final long DENSE_KEY = 100;
    private static final int DENSE_ROW_LENGTH = 5 << 10;

    /** The mappers, and the tables to which they have added. */
    final List<WeakReference<Object>> references = new ArrayList<>();

    /** The tables in which the dense row has memory of its own. */
    final Set<Object> filledTables = Collections.newSetFromMap(new WeakHashMap<>());

    int filledTableCount;
    int mapCount;
    private final HashChainJob cachingJob = new HashChainJob(0, true);
    private final Predicate<PointPartition> hasCache;

    DenseJob(int lastRound, Predicate<PointPartition> hasCache) {
      super(lastRound, false);
      this.hasCache = hasCache;
    }

    @Override
    public Model reduceGlobal(Model model, RowTable total) {
      RowTable hashedRows = new RowTable();
      hashedRows.addAll(total, 1);
      hashedRows.removeRow(DENSE_KEY);
      return super.reduceGlobal(model, hashedRows);
    }

    @Override
    public PartitionMapper<Model> createMapper(PointPartition points) {
      PartitionMapper<Model> delegate =
          hasCache.test(points) ? cachingJob.createMapper(points) : super.createMapper(points);
      PartitionMapper<Model> mapper =
          new PartitionMapper<>() {
            private final long[] denseRow = new long[DENSE_ROW_LENGTH];

            @Override
            public void map(Model model) {
              mapCount++;
              delegate.map(model);
              Arrays.fill(denseRow, model.round() + 1);
            }

            @Override
            public void combine(RowTable target) {
              references.add(new WeakReference<>(target));
              delegate.combine(target);
              target.addRow(DENSE_KEY, denseRow, 1);
              if (denseRow[0] != 0
                  && target.getOrCreateRow(DENSE_KEY + 1, DENSE_ROW_LENGTH)[0] == 0
                  && filledTables.add(target)) {
                filledTableCount++;
              }
              target.removeRow(DENSE_KEY + 1);
              Arrays.fill(denseRow, 0);
            }

            @Override
            public boolean hasCache() {
              return delegate.hasCache();
            }

            @Override
            public List<ResultPart> listResultParts() {
              return delegate.listResultParts();
            }
          };
      references.add(new WeakReference<>(mapper));
      return mapper;
    }
  }

  @Test
  void retainsNothingOfMappersWithoutCache() {
    int lastRound = 6;
    DenseJob job = new DenseJob(lastRound, _ -> false);
    ExactScenario scenario = new ExactScenario(new StageHarness(1, 3), 3, 16, job);
    scenario.spec.putTuning("slices-per-thread", "16");
    scenario.startAttempt();
    scenario.runUntilRound(4);
    System.gc();
    assertThat(job.references.stream().filter(reference -> !reference.refersTo(null)).count())
        .isLessThanOrEqualTo(ExactRoundJob.MAX_TABLE_COUNT);
    scenario.finishAndVerify();
    assertThat(job.mapCount).isEqualTo(3 * 16 * (lastRound + 1));
  }

  @Test
  void coversPausedWorkerWithFewBackupTables() {
    ExactScenario scenario =
        new ExactScenario(new StageHarness(2, 3), 3, 16, new DenseJob(8, _ -> true));
    scenario.startAttempt();
    scenario.runUntilRound(3);
    scenario.harness.getProcess(1).pause();
    scenario.finishAndVerify();
    Map<List<Integer>, Long> backupCounts =
        scenario.deliveries.stream()
            .filter(delivery -> delivery.message().getPartial().getBackup())
            .collect(
                Collectors.groupingBy(
                    delivery ->
                        List.of(
                            delivery.sender(),
                            delivery.receiver(),
                            delivery.message().getPartial().getRound(),
                            delivery.message().getPartial().getRole()),
                    Collectors.counting()));
    assertThat(backupCounts.values()).isNotEmpty().allMatch(count -> count <= 4);
  }

  @Test
  void rebuildsAndBackupsOfLargeSumsFillNoTableOfTheirOwn() {
    DenseJob job = new DenseJob(5, _ -> true);
    ExactScenario scenario = new ExactScenario(new StageHarness(2, 2), 2, 64, job);
    scenario.useShardedJob(64 << 20, 1);
    scenario.startAttempt();
    scenario.runUntilRound(3);
    job.filledTableCount = 0;

    scenario.harness.getProcess(1).pause();
    scenario.harness.runUntil(() -> scenario.taskCounts.getOrDefault("rebuild", 0) >= 60);

    assertThat(job.filledTableCount).isBetween(1, ExactRoundJob.MAX_TABLE_COUNT);
    scenario.harness.getProcess(1).resume();
    scenario.finishAndVerify();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.exact.seeds", 30));
  }

  /** All, half or none of the mappers have a cache. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void denseJobMatchesSynchronousRunUnderRandomFaults(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int workerCount = random.nextInt(3, 7);
    ExactRoundRecoveryTest.runWithRandomFaults(
        new StageHarness(seed, workerCount, random.nextInt(1, 3), 1),
        random,
        workerCount,
        new DenseJob(12, points -> points.firstRow() % 2 < seed % 3));
  }
}
