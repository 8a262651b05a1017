package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.transport.proto.Manifest;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.proto.Report;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plants defects in the messages. Those in changes may only cost time. Those in a global round must
 * never reach a commit.
 */
class ExactlyOnceTest {
  private final FixedPointFixture fixture = new FixedPointFixture(1, 9);
  private int defectCount;

  private static boolean hasChanges(Message message) {
    return message.hasFrame() && message.getFrame().getCoveragesCount() == 0;
  }

  private boolean hasTotals(Message message) {
    return message.getFrame().getCoveragesCount() > 0
        && fixture.getEpoch(message).getContent() == Epoch.Content.TOTALS;
  }

  /** Delivers some of the first frames {@code deliveryCount} times. */
  private void repeatChanges(int deliveryCount) {
    SplittableRandom random = new SplittableRandom(1);
    fixture.rewriter =
        message ->
            hasChanges(message) && random.nextInt(4) == 0 && ++defectCount <= 30
                ? Collections.nCopies(deliveryCount, message)
                : List.of(message);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void totalsRepairLostAndRepeatedChanges(int deliveryCount) {
    repeatChanges(deliveryCount);
    fixture.startAttempt();

    Manifest result = fixture.awaitCertifiedRanks();

    assertThat(FixedPointFixture.getErrorBound(fixture.harness.listCommits().getFirst().manifest()))
        .isGreaterThan(1e-4);
    assertThat(result.getSummary().getGlobalRounds()).isGreaterThan(1);
  }

  @Test
  void totalsRepairLostMinima() {
    fixture.spec.setAlgorithm("bfs").putParameters("source", Long.toString(TestGraph.getId(301)));
    repeatChanges(0);

    long[] depths = fixture.readLongs(fixture.runToCompletion());

    assertThat(defectCount).isPositive();
    assertThat(depths)
        .containsExactly(
            Arrays.stream(fixture.graph.computeDistances(301))
                .mapToLong(depth -> (long) depth)
                .toArray());
  }

  private void assertRestartsWithoutCommit(String reason) {
    fixture.startAttempt();
    assertThatThrownBy(fixture.harness::awaitFinalCommit).hasMessageContaining(reason);
    assertThat(fixture.harness.listCommits()).isEmpty();
  }

  @Test
  void repeatedTotalsGiveNoCertificate() {
    fixture.rewriter =
        message ->
            hasTotals(message) && defectCount++ == 0 ? List.of(message, message) : List.of(message);

    assertRestartsWithoutCommit("RESIDUAL report");
  }

  /** The count of units is right, as it would be if two holders had published one unit. */
  @Test
  void totalsOfAnotherStateGiveNoCertificate() {
    fixture.rewriter =
        message -> {
          Message.Builder rewritten = message.toBuilder();
          if (hasTotals(message) && defectCount++ == 0) {
            rewritten.getFrameBuilder().getCoveragesBuilder(0).setToken(1);
          }
          return List.of(rewritten.build());
        };

    assertRestartsWithoutCommit("RESIDUAL report");
  }

  @Test
  void repeatedBlocksAreNotCommitted() {
    fixture.rewriter =
        message ->
            message.getReport().getKind() == Report.Kind.BLOCKS && defectCount++ == 0
                ? List.of(message, message)
                : List.of(message);

    assertRestartsWithoutCommit("BLOCKS report");
  }

  @Test
  void lostTotalsGiveNoCertificate() {
    fixture.filter = (_, _, message) -> !hasTotals(message) || defectCount++ > 0;
    fixture.startAttempt();
    fixture.harness.runUntil(() -> defectCount > 0);

    fixture.harness.getSimulator().runFor(Duration.ofSeconds(5));

    assertThat(fixture.harness.listCommits()).isEmpty();
  }

  /** Shows that the other tests would notice a certificate that is too low. */
  @Test
  void checkOfCommitsDetectsUnderstatedResidual() {
    fixture.spec.putTuning("checkpoint-interval-millis", "0");
    fixture.rewriter =
        message -> {
          if (message.getReport().getKind() != Report.Kind.RESIDUAL) {
            return List.of(message);
          }
          Report.Builder report = message.getReport().toBuilder();
          message
              .getReport()
              .getTotalsMap()
              .forEach((key, totals) ->
                  report.putTotals(
                      key, totals.toBuilder().setResidual(totals.getResidual() / 10).build()));
          return List.of(message.toBuilder().setReport(report).build());
        };
    fixture.startAttempt();

    assertThatThrownBy(fixture::awaitCertifiedRanks).hasMessageContaining("less than or equal to");
  }
}
