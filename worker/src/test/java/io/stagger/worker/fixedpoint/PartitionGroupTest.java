package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.JobSummary;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Report;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionGroupTest {
  @Test
  void groupsRunMoreRoundsThanExchangesAndSendOnlyAlongTheGrid() {
    FixedPointFixture fixture = new FixedPointFixture(1, 25);
    fixture.filter =
        (sender, receiver, message) -> {
          if (message.versions().getSectionsCount() > 0 && sender / 5 != receiver / 5) {
            assertThat(sender % 5).isEqualTo(receiver % 5);
            assertThat(message.versions().getRound()).isZero();
          }
          return true;
        };
    fixture.startAttempt();
    JobSummary summary = fixture.awaitCertifiedRanks().getSummary();
    assertThat(summary.getMetricsOrThrow("crossGroupExchanges"))
        .isLessThan((double) summary.getRounds());
  }

  /** Without a solve, an exchange multiplies the error of this cycle by only 0.85. */
  @Test
  void gatheredSolveRemovesCycleThatCrossesGroupsAtEveryEdge() {
    int[] sources = IntStream.range(0, 30).map(index -> index % 3 * 3000 + index).toArray();
    int[] targets =
        IntStream.range(0, 30).map(index -> sources[index == 29 ? 3 : index + 1]).toArray();
    FixedPointFixture fixture =
        new FixedPointFixture(1, 9, 1, new TestGraph(9000, sources, targets, null, false), 18);
    fixture.spec.putParameters("tolerance", "1e-8");
    fixture.startAttempt();
    JobSummary summary = fixture.awaitCertifiedRanks().getSummary();
    assertThat(summary.getMetricsOrThrow("gatheredSolves")).isPositive();
    assertThat(summary.getMetricsOrThrow("crossGroupExchanges")).isLessThan(40);
  }

  @Test
  void checkpointsAfterOneStepThatOutlastsTheInterval() {
    FixedPointFixture fixture = new FixedPointFixture(1, 4);
    fixture.spec.putTuning("checkpoint-interval-millis", "3000");
    fixture.nanosPerWork = 500_000;
    fixture.startAttempt();
    fixture.harness.runUntil(() -> !fixture.harness.listCommits().isEmpty());
    assertThat(fixture.harness.listCommits().getFirst().manifest().getSummary().getRounds())
        .isEqualTo(2);
  }

  @Test
  void eachSolverGathersOnlyItsOwnGroup() {
    FixedPointFixture fixture = new FixedPointFixture(1, 25);
    Set<Integer> solvingGroups = new HashSet<>();
    fixture.filter =
        (sender, receiver, message) -> {
          if (message.control().getReport().getKind() == Report.Kind.GATHER) {
            assertThat(sender / 5).isEqualTo(receiver / 5);
            solvingGroups.add(receiver / 5);
          }
          if (message.control().hasSolverRound()) {
            assertThat(sender % 5).isEqualTo(receiver % 5);
          }
          return true;
        };
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();

    assertThat(solvingGroups).hasSize(5);
  }

  @Test
  void solverThatBecomesSlowStopsSolvingRelayingAndPublishingGroupRounds() {
    FixedPointFixture fixture = new FixedPointFixture(1, 9);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.startAttempt();
    fixture.harness.runUntil(
        () -> fixture.directives.values().stream().anyMatch(Directive::getHasSolve));
    int solver = fixture.getPlan().getPreferredRoot();
    Set<Long> slowSteps = new HashSet<>();
    fixture.filter =
        (sender, receiver, message) -> {
          if (message.versions().getSectionsCount() > 0 && sender / 3 != receiver / 3) {
            assertThat(sender % 3).isEqualTo(receiver % 3);
          }

          long step =
              Math.max(message.versions().getStep(), message.control().getSolverRound().getStep());
          if (sender == solver
              && fixture.getDirective(step).getPlan().getSlowWorkersList().contains(solver)) {
            slowSteps.add(step);
            assertThat(message.control().hasSolverRound()).isFalse();
            assertThat(message.versions().getIsRelayed()).isFalse();
            assertThat(message.versions().getRound()).isZero();
          }
          return true;
        };
    fixture.setSlowdown(solver, 3);

    fixture.awaitCertifiedRanks();

    assertThat(slowSteps).hasSizeGreaterThan(3);
  }
}
