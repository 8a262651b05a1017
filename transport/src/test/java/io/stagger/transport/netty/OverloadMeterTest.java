package io.stagger.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadMeterTest {
  private static final long MILLI_NANOS = 1_000_000;

  private final OverloadMeter meter = new OverloadMeter(0);
  private long nowNanos;

  /** Each of {@code wakeUpCount} wake-ups is {@code delayMillis} late for 60 timers. */
  private void fireTimers(int wakeUpCount, long delayMillis) {
    for (int wakeUp = 0; wakeUp < wakeUpCount; wakeUp++) {
      long dueNanos = nowNanos + 50 * MILLI_NANOS;
      nowNanos = dueNanos + delayMillis * MILLI_NANOS;
      for (int timer = 0; timer < 60; timer++) {
        meter.recordTimer(dueNanos, nowNanos);
      }
    }
  }

  @Test
  void loopThatSharesItsCoreWithFewThreadsIsNotOverloaded() {
    fireTimers(100, 6);

    assertThat(meter.getFactor()).isEqualTo(1);
  }

  @Test
  void factorFollowsLastingDelaysUpToItsLimit() {
    fireTimers(40, 22);
    assertThat(meter.getFactor()).isEqualTo(4);

    fireTimers(40, 5_000);
    assertThat(meter.getFactor()).isEqualTo(10);

    fireTimers(100, 0);
    assertThat(meter.getFactor()).isEqualTo(1);
  }

  @Test
  void repeatedPausesAreNoOverload() {
    for (int pause = 0; pause < 50; pause++) {
      fireTimers(1, 3_000);
      assertThat(meter.getFactor()).isEqualTo(1);
      fireTimers(4, 0);
    }
  }
}
