package io.stagger.transport.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnitPlannerTest {
  private static final long GIB = 1L << 30;

  @Test
  void thePageLevelGridMixesPoolsAndSpreadsStandbys() {
    SlotLayout layout = arrangeWorkers(createWorkers(250, 5));
    UnitSlots units = planUnits(layout, new int[16_000][0]);

    assertThat(layout.groupSizes()).hasSize(10).containsOnly(25);
    assertValid(layout, units);
    assertThat(units.homes()).isSorted();
    for (int slot = 0; slot < 250; slot++) {
      int home = slot;
      assertThat(countUnits(units.homes(), slot)).isEqualTo(64);
      assertThat(countUnits(units.standbys(), slot)).isBetween(56L, 72L);
      assertThat(
              IntStream.range(0, 16_000)
                  .filter(unit -> units.homes()[unit] == home)
                  .map(unit -> units.standbys()[unit])
                  .distinct())
          .hasSize(20);
    }
  }

  @Test
  void newUnitsStayOnTheSlotsThatBuildThemWithinEqualShares() {
    SlotLayout layout = arrangeWorkers(createWorkers(250, 5));
    // Every tenth builder is slow, and its neighbor has read half of its input.
    int[] builders =
        IntStream.range(0, 16_000)
            .map(unit -> (unit + (unit % 640 < 32 ? 15_936 : 0)) / 64 * 7 % 250)
            .toArray();

    UnitSlots units =
        new UnitPlanner(layout, _ -> true, new long[16_000], 0).planNewUnits(builders, true);

    assertValid(layout, units);
    IntStream.range(0, 250)
        .forEach(slot -> assertThat(countUnits(units.homes(), slot)).isEqualTo(64));
    assertThat(IntStream.range(0, 16_000).filter(unit -> units.homes()[unit] != builders[unit]))
        .hasSize(25 * 32);
    List<List<WorkerInfo>> holders =
        Arrays.stream(listHolders(units))
            .map(slots -> IntStream.of(slots).mapToObj(layout.workers()::get).toList())
            .toList();
    assertThat(layout.countUnitsInOneGroup(holders)).isEqualTo(16_000);
  }

  @Test
  void aFewSlowBuildersReceiveNoHomeUnitAndEachBlockIsSentOnce() {
    SlotLayout layout = arrangeWorkers(createWorkers(250, 5));
    // The neighbors of five slow builders have read half of their input.
    int[] builders =
        IntStream.range(0, 16_000)
            .map(unit -> (unit + (unit % 3200 < 32 ? 15_936 : 0)) / 64 * 7 % 250)
            .toArray();

    UnitSlots units =
        new UnitPlanner(layout, _ -> true, new long[16_000], 0).planNewUnits(builders, true);

    assertValid(layout, units);
    assertThat(countUnits(units.homes(), 0)).isBetween(32L, 34L);
    IntStream.range(0, 250)
        .forEach(slot -> assertThat(countUnits(units.homes(), slot)).isLessThanOrEqualTo(68));
    assertThat(IntStream.range(0, 16_000))
        .allMatch(unit ->
            units.homes()[unit] == builders[unit] || units.standbys()[unit] == builders[unit]);
    assertThat(planUnits(layout, listHolders(units)).homes()).isEqualTo(units.homes());
  }

  @Test
  void newUnitsFormRangesIfMostAreBuiltThere() {
    SlotLayout layout = arrangeWorkers(createWorkers(10, 5));
    int[] builders = IntStream.range(0, 160).map(unit -> unit % 4 == 0 ? 3 : unit / 16).toArray();

    UnitSlots units =
        new UnitPlanner(layout, _ -> true, new long[160], 0).planNewUnits(builders, true);

    assertThat(units.homes()).isSorted();
  }

  @Test
  void aPlanOnItsOwnHoldersMovesNothing() {
    SlotLayout layout = arrangeWorkers(createWorkers(40, 4));
    UnitSlots first = planUnits(layout, new int[640][0]);
    UnitSlots second = planUnits(layout, listHolders(first));

    assertThat(second.homes()).isEqualTo(first.homes());
    assertThat(second.standbys()).isEqualTo(first.standbys());
  }

  @Test
  void aSlotThatHoldsHalfOfItsShareCopiesNoHomeUnit() {
    SlotLayout layout = arrangeWorkers(createWorkers(32, 5));
    int[][] holders = listHolders(planUnits(layout, new int[32 * 64][0]));
    // Slot 1 has built the last units of slot 0, and stored them on their standbys and itself.
    for (int unit = 32; unit < 64; unit++) {
      holders[unit] = new int[] {holders[unit][1], 1};
    }

    int[] homes = planUnits(layout, holders).homes();

    assertThat(IntStream.range(0, homes.length)).allMatch(unit -> homes[unit] == holders[unit][0]);
  }

  @Test
  void doubledWorkersHalveEachShareWithOneCopyOfTheDataset() {
    UnitSlots first = planUnits(arrangeWorkers(createWorkers(8, 8)), new int[256][0]);
    SlotLayout layout = arrangeWorkers(createWorkers(16, 16));
    int[][] holders = listHolders(first);
    UnitSlots second = planUnits(layout, holders);

    assertValid(layout, second);
    IntStream.range(0, 16)
        .forEach(slot -> assertThat(countUnits(second.homes(), slot)).isEqualTo(16));
    long copyCount =
        IntStream.range(0, 256)
            .mapToLong(unit ->
                IntStream.of(second.homes()[unit], second.standbys()[unit])
                    .filter(slot -> IntStream.of(holders[unit]).noneMatch(held -> held == slot))
                    .count())
            .sum();
    assertThat(copyCount).isLessThanOrEqualTo(256);
  }

  @Test
  void sharesFollowThreadsUntilMemoryLimitsThem() {
    List<WorkerInfo> workers =
        List.of(
            createWorker(0, 0, 1, 8 * GIB),
            createWorker(1, 1, 3, 8 * GIB),
            createWorker(2, 2, 4, GIB));

    assertThat(SlotShares.computeShares(workers, GIB))
        .containsExactly(new double[] {0.125, 0.375, 0.5}, within(1e-9));
    assertThat(SlotShares.computeShares(workers, 5 * GIB))
        .containsExactly(new double[] {0.2, 0.6, 0.2}, within(1e-9));
    assertThat(SlotShares.computeShares(workers, 34 * GIB))
        .containsExactly(new double[] {8 / 17.0, 8 / 17.0, 1 / 17.0}, within(1e-9));
  }

  @Test
  void anyWorkersAndHoldersGiveAValidPlan() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      List<WorkerInfo> workers = new ArrayList<>();
      int domainCount = random.nextInt(2, 6);
      int workerCount = random.nextInt(2, 40);
      for (int index = 0; index < workerCount; index++) {
        int domain = index < 2 ? index : random.nextInt(random.nextInt(domainCount) + 1);
        workers.add(createWorker(index, domain, random.nextInt(1, 9), random.nextInt(1, 9) * GIB));
      }
      SlotLayout layout =
          SlotLayout.arrangeWorkers(
              workers, random.nextInt(1, 9), random.nextBoolean() ? Map.of() : Map.of(1L, 0));
      int[][] holders = new int[random.nextInt(100)][];
      Arrays.setAll(
          holders, _ -> random.ints(random.nextInt(4), 0, workerCount).distinct().toArray());
      long[] weights = random.longs(holders.length, 0, 1_000).toArray();

      assertThat(layout.workers()).containsExactlyInAnyOrderElementsOf(workers);
      assertValid(
          layout,
          new UnitPlanner(layout, _ -> true, weights, random.nextInt(200) * GIB)
              .planUnits(holders, true));
    }
  }

  private static void assertValid(SlotLayout layout, UnitSlots units) {
    int[] groups = layout.listSlotGroups();
    for (int unit = 0; unit < units.homes().length; unit++) {
      int home = units.homes()[unit];
      int standby = units.standbys()[unit];
      assertThat(groups[standby]).isEqualTo(groups[home]);
      assertThat(layout.workers().get(standby).getFailureDomain())
          .isNotEqualTo(layout.workers().get(home).getFailureDomain());
    }
  }

  private static long countUnits(int[] slots, int slot) {
    return IntStream.of(slots).filter(other -> other == slot).count();
  }

  private static int[][] listHolders(UnitSlots units) {
    return IntStream.range(0, units.homes().length)
        .mapToObj(unit -> new int[] {units.homes()[unit], units.standbys()[unit]})
        .toArray(int[][]::new);
  }

  private static UnitSlots planUnits(SlotLayout layout, int[][] holders) {
    return new UnitPlanner(layout, _ -> true, new long[holders.length], 0).planUnits(holders, true);
  }

  private static SlotLayout arrangeWorkers(List<WorkerInfo> workers) {
    return SlotLayout.arrangeWorkers(workers, SlotLayout.chooseGroupSize(workers.size()), Map.of());
  }

  private static List<WorkerInfo> createWorkers(int count, int domainCount) {
    return IntStream.range(0, count)
        .mapToObj(index -> createWorker(index, index * domainCount / count, 4, 16 * GIB))
        .toList();
  }

  private static WorkerInfo createWorker(int index, int domain, int threadCount, long memoryBytes) {
    return WorkerInfo.newBuilder()
        .setIncarnation(index + 1L)
        .setFailureDomain("pool-" + domain)
        .setThreadCount(threadCount)
        .setMemoryBytes(memoryBytes)
        .build();
  }
}
