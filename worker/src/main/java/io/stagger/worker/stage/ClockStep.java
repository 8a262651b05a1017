package io.stagger.worker.stage;

import io.stagger.transport.proto.HistoryPosition;

/**
 * A backward step of this machine's wall clock, or a boot that may hide one, from {@code
 * peakMillis} to {@code toMillis}. The clock had shown every time from {@code earliestMillis} to
 * {@code peakMillis} before the worker saw any metadata after {@code position}.
 */
public record ClockStep(
    long earliestMillis, long peakMillis, long toMillis, HistoryPosition position) {
  /** Returns whether a file with this modification time may be older than the step. */
  public boolean mayFollowWrite(long modifiedMillis) {
    return modifiedMillis >= earliestMillis && modifiedMillis <= peakMillis;
  }
}
