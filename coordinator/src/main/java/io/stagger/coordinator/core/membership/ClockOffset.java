package io.stagger.coordinator.core.membership;

import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.TraceSpan;
import java.util.Arrays;

/**
 * Estimates how far a worker's clock is behind the leader's, from the least delayed of its recent
 * heartbeats. Machines differ by 100 ms or more, which would make the wrong worker look late in a
 * trace.
 */
public final class ClockOffset {
  private static final int SAMPLE_COUNT = 32;

  private final long[] differenceMillis = new long[SAMPLE_COUNT];
  private long addedCount;

  void addSample(long sendMillis, long receiveMillis) {
    differenceMillis[(int) (addedCount++ % SAMPLE_COUNT)] = receiveMillis - sendMillis;
  }

  /** Returns {@code report} with its spans on the leader's clock. */
  public AttemptReport shiftSpans(AttemptReport report) {
    long offsetMicros = 1_000 * Arrays.stream(differenceMillis).limit(addedCount).min().orElse(0);
    AttemptReport.Builder shifted = report.toBuilder().clearSpans();
    for (TraceSpan span : report.getSpansList()) {
      shifted.addSpans(span.toBuilder().setStartMicros(span.getStartMicros() + offsetMicros));
    }
    return shifted.build();
  }
}
