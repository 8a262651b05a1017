package io.stagger.worker.fixedpoint;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Message;
import java.util.BitSet;

/**
 * Estimates the typical round trip of this worker's messages, from timestamps that its peers echo.
 * It includes the queues at both ends, so it grows when this worker gets more messages than it can
 * handle. A single slow peer hardly changes it.
 */
final class RoundTripMeter {
  /** The weight of a sample in the geometric mean. */
  private static final double SAMPLE_WEIGHT = 1.0 / 8;

  /** A sample counts within these multiples of the mean, which so recovers soon after a pause. */
  private static final double MIN_SAMPLE_RATIO = 1.0 / 4;

  private static final double MAX_SAMPLE_RATIO = 1.5;

  private static final double MIN_NANOS = 1e5;

  /** A longer round trip shows a pause or bulk data, which fewer hops would not shorten. */
  private static final double MAX_NANOS = 1e8;

  /** Each level of overload adds this much, which the mean takes over a hundred samples to show. */
  private static final long OVERLOAD_NANOS = 10_000_000;

  /** For each peer, its clock at its last message minus this worker's clock at the arrival. */
  private final long[] clockOffsets;

  private final EventLoop loop;
  private final BitSet hasOffset = new BitSet();
  private double meanNanos = MIN_NANOS;

  RoundTripMeter(EventLoop loop, int slotCount) {
    this.loop = loop;
    clockOffsets = new long[slotCount];
  }

  void addTimestamps(int peer, Message.Builder message, long nowNanos) {
    message.setSendNanos(nowNanos);
    if (hasOffset.get(peer)) {
      message.setEchoNanos(nowNanos + clockOffsets[peer]);
    }
  }

  void recordArrival(int peer, Message message, long nowNanos) {
    clockOffsets[peer] = message.getSendNanos() - nowNanos;
    hasOffset.set(peer);
    if (message.hasEchoNanos()) {
      double ratio = (double) (nowNanos - message.getEchoNanos()) / meanNanos;
      double factor =
          StrictMath.pow(Math.clamp(ratio, MIN_SAMPLE_RATIO, MAX_SAMPLE_RATIO), SAMPLE_WEIGHT);
      meanNanos = Math.clamp(meanNanos * factor, MIN_NANOS, MAX_NANOS * loop.getOverloadFactor());
    }
  }

  /** A new worker of {@code slot} has another clock. */
  void resetSlot(int slot) {
    hasOffset.clear(slot);
  }

  long getMeanNanos() {
    return Math.max((long) meanNanos, (loop.getOverloadFactor() - 1) * OVERLOAD_NANOS);
  }
}
