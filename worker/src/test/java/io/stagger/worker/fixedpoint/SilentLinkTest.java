package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SilentLinkTest {
  /** No leader records a cut here, so an exchange of totals would wait for these links forever. */
  @Test
  void relaysBypassSilentLinksBetweenGroups() {
    FixedPointFixture fixture = new FixedPointFixture(1, 16);
    fixture.spec.putTuning("direct-routes", "false");
    StageHarness harness = fixture.harness;
    fixture.startAttempt();
    for (int[] link : new int[][] {{0, 8}, {5, 9}, {9, 5}, {14, 2}}) {
      harness
          .getNetwork()
          .cutLink(harness.getWorker(link[0]).getHost(), harness.getWorker(link[1]).getHost());
    }

    long endNanos = harness.getSimulator().nanoTime() + Duration.ofSeconds(6).toNanos();
    harness.runUntil(() -> harness.isFinished() || harness.getSimulator().nanoTime() > endNanos);

    assertThat(harness.isFinished()).isTrue();
    fixture.awaitCertifiedRanks();
    assertThat(fixture.listRecoveries()).isEmpty();
  }
}
