package io.stagger.coordinator.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.TraceSpan;
import org.junit.jupiter.api.Test;

class ClockOffsetTest {
  @Test
  void ignoresDelayedHeartbeatsAndFollowsAClockStep() {
    var report =
        AttemptReport.newBuilder().addSpans(TraceSpan.newBuilder().setStartMicros(900_000)).build();
    var offset = new ClockOffset();
    offset.addSample(1_170, 1_000);
    offset.addSample(1_670, 1_900);
    assertThat(offset.shiftSpans(report).getSpans(0).getStartMicros()).isEqualTo(730_000);
    for (int millis = 2_000; millis < 30_000; millis += 500) {
      offset.addSample(millis - 50, millis);
    }
    assertThat(offset.shiftSpans(report).getSpans(0).getStartMicros()).isEqualTo(950_000);
  }
}
