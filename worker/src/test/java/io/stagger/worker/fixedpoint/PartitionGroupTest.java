package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.JobSummary;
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
}
