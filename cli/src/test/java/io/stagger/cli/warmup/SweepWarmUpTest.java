package io.stagger.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SweepWarmUpTest {
  @Test
  void ranksConverge() {
    assertThat(SweepWarmUp.runJobs()).isBetween(0.0, 1e-3);
  }
}
