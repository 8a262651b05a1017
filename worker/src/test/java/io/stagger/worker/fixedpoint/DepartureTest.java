package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.fixedpoint.proto.Epoch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that has handed over its units leaves without an exchange of totals. */
class DepartureTest {
  private static final int WORKER_COUNT = 9;

  private static FixedPointFixture createFixture(TestGraph graph, int groupSize) {
    FixedPointFixture fixture = new FixedPointFixture(1, WORKER_COUNT, 2, graph, 6 * WORKER_COUNT);
    fixture.harness.useGrid(groupSize);
    fixture.nanosPerWork = 40_000;
    return fixture;
  }

  private static FixedPointFixture createPageRankFixture(int groupSize) {
    FixedPointFixture fixture = createFixture(TestGraph.generateWeb(1, 2000), groupSize);
    fixture.spec.putParameters("tolerance", "1e-10");
    return fixture;
  }

  private static void runToRound(FixedPointFixture fixture, int round) {
    fixture.harness.runUntil(() -> fixture.countRounds() >= round);
  }

  private static void handOverSlots(FixedPointFixture fixture, int... slots) {
    IntStream.of(slots).forEach(fixture.harness::markLeaving);
    fixture.harness.runUntil(
        () -> IntStream.of(slots).noneMatch(fixture.harness.getPlacement()::isLive));
  }

  /** A lost change would make the first certificate miss the tolerance. */
  private static void assertOneExchangeOfTotals(FixedPointFixture fixture) {
    assertThat(fixture.epochs.values())
        .filteredOn(epoch -> epoch.getContent() == Epoch.Content.TOTALS)
        .extracting(Epoch::getSnapshot)
        .containsExactly(Epoch.Snapshot.FINAL);
  }

  /** Slot 0 is the root, and the slots of its column are the reducers. */
  @ParameterizedTest
  @CsvSource({
    "3, 0, 2, false",
    "3, 3, 0, false",
    "3, 4, 5, false",
    "3, 4, 2, true",
    "9, 0, 0, false",
    "9, 5, 9, false"
  })
  void handoverLosesNoChange(int groupSize, int slot, int round, boolean hasDirectRoutes) {
    FixedPointFixture fixture = createPageRankFixture(groupSize);
    fixture.spec.putTuning("direct-routes", Boolean.toString(hasDirectRoutes));
    fixture.startAttempt();
    runToRound(fixture, round);
    handOverSlots(fixture, slot);
    fixture.awaitCertifiedRanks();
    assertOneExchangeOfTotals(fixture);
  }

  @Test
  void workersOfAllGroupsLeaveTogether() {
    FixedPointFixture fixture = createPageRankFixture(3);
    fixture.startAttempt();
    runToRound(fixture, 2);
    handOverSlots(fixture, 0, 3, 7);
    fixture.awaitCertifiedRanks();
    assertOneExchangeOfTotals(fixture);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void replacementsContinueTheFirstEpoch(int groupSize) {
    FixedPointFixture fixture = createPageRankFixture(groupSize);
    fixture.startAttempt();
    for (int slot = 0; slot < 3; slot++) {
      runToRound(fixture, fixture.countRounds() + 2);
      handOverSlots(fixture, slot);
      fixture.harness.bindWorker(slot);
      int boundSlot = slot;
      fixture.harness.runUntil(() -> fixture.countUnits(boundSlot) > 0);
    }
    fixture.awaitCertifiedRanks();
    assertOneExchangeOfTotals(fixture);
  }

  /** A monotone job ends only when the balances of all workers cancel exactly. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void handoverKeepsTheBalanceOfMinima(int slot) {
    TestGraph graph = TestGraph.generateWeb(1, 2000).toUndirected(1).addWeights(1);
    FixedPointFixture fixture = createFixture(graph, 3);
    fixture.spec.setAlgorithm("sssp").putParameters("source", Long.toString(TestGraph.getId(300)));
    fixture.startAttempt();
    runToRound(fixture, 1);
    handOverSlots(fixture, slot);
    assertThat(fixture.readDoubles(fixture.harness.awaitFinalCommit()))
        .containsExactly(graph.computeDistances(300));
    assertOneExchangeOfTotals(fixture);
  }

  @Test
  void deathBeforeTheCompletionStartsARecovery() {
    FixedPointFixture fixture = createPageRankFixture(3);
    fixture.startAttempt();
    runToRound(fixture, 2);
    fixture.harness.markLeaving(4);
    fixture.harness.runUntil(() -> fixture.countUnits(4) == 0);
    fixture.harness.killWorker(4);
    fixture.awaitCertifiedRanks();
    assertThat(fixture.listRecoveries()).hasSize(1);
  }
}
