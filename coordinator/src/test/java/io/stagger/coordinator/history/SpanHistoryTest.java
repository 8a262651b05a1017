package io.stagger.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.TraceSpan;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpanHistoryTest {
  @Test
  void fullHistoryKeepsBusyTimeLateSpansAndInstantEvents() {
    var history = new SpanHistory();
    TraceSpan event = TraceSpan.newBuilder().setName("reassign").setStartMicros(77).build();
    history.addSpan(event, 400);
    for (int index = 0; index < 100_000; index++) {
      history.addSpan(
          TraceSpan.newBuilder()
              .setName("sweep")
              .setStartMicros(index * 1000L)
              .setDurationMicros(300)
              .setThreadIndex(index % 2)
              .build(),
          400);
    }

    List<TraceSpan> spans = history.listSpans();
    assertThat(spans)
        .hasSizeBetween(150, 401)
        .contains(event)
        .anyMatch(span -> span.getStartMicros() > 98_000_000);
    assertThat(spans.stream().mapToLong(TraceSpan::getDurationMicros).sum()).isEqualTo(30_000_000);
    assertThat(spans).allMatch(span -> span.getDurationMicros() < 300_000);
  }
}
