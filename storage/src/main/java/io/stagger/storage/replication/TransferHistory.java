package io.stagger.storage.replication;

import java.util.ArrayDeque;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Judges whether a transfer is slow, from the recent transfers of similar blocks. Only transfers
 * that overtook it count as evidence: load that slows all transfers alike causes no hedge.
 */
final class TransferHistory {
  private static final int CAPACITY = 32;

  /** Above the 3x of an ordinary straggler, whose replica is still worth the wait. */
  private static final int SLOWDOWN_THRESHOLD = 5;

  private static final long MIN_ELAPSED_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long MIN_UNCOMPARED_NANOS = TimeUnit.SECONDS.toNanos(2);

  // Until a remote transfer has completed, assume a handshake in a cold JVM and 50 MB/s.
  private static final long DEFAULT_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final double DEFAULT_NANOS_PER_BYTE = 20;

  private record Sample(long startNanos, long durationNanos, long length, boolean isRemote) {
    /** Scales up only, because fixed costs may dominate a smaller block. */
    double estimateNanos(long otherLength) {
      return durationNanos
          * Math.max(1, (double) otherLength / Math.max(length, TransferChannel.CHUNK_BYTES));
    }
  }

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  void recordSuccess(Transfer<?> transfer, long nowNanos) {
    if (samples.size() == CAPACITY) {
      samples.remove();
    }
    long durationNanos = transfer.measureRunningNanos(nowNanos);
    samples.add(
        new Sample(
            transfer.startNanos, durationNanos, transfer.length, transfer.hasCrossedNetwork()));
  }

  /**
   * Returns whether {@code transfer} lags far behind, and a new one would probably end sooner.
   *
   * @param hasSibling whether its operation runs another transfer beside it. A read has none, so it
   *     may have nothing that could overtake it.
   */
  boolean isSlow(Transfer<?> transfer, boolean hasSibling, long nowNanos) {
    long elapsedNanos = transfer.measureRunningNanos(nowNanos);
    if (elapsedNanos < MIN_ELAPSED_NANOS) {
      return false;
    }
    OptionalDouble overtakerNanos =
        estimateMedianNanos(transfer, sample -> sample.startNanos() - transfer.startNanos >= 0);
    if (overtakerNanos.isEmpty() && (hasSibling || elapsedNanos < MIN_UNCOMPARED_NANOS)) {
      return false;
    }
    // The overtaker may be a local write, but the hedge would cross the network.
    double expectedNanos =
        Math.max(
            overtakerNanos.orElse(0),
            estimateMedianNanos(transfer, Sample::isRemote)
                .orElse(DEFAULT_LATENCY_NANOS + transfer.length * DEFAULT_NANOS_PER_BYTE));
    double idleNanos = 1e9 * transfer.idleTicks / Ticker.TICKS_PER_SECOND;
    double remainingNanos =
        (double) elapsedNanos
            * (transfer.length - transfer.progressBytes)
            / Math.max(1, transfer.progressBytes);
    return elapsedNanos > SLOWDOWN_THRESHOLD * expectedNanos
        && Math.max(remainingNanos, idleNanos) > expectedNanos;
  }

  private OptionalDouble estimateMedianNanos(Transfer<?> transfer, Predicate<Sample> filter) {
    double[] estimates =
        samples.stream()
            .filter(filter)
            .mapToDouble(sample -> sample.estimateNanos(transfer.length))
            .sorted()
            .toArray();
    return estimates.length == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(estimates[estimates.length / 2]);
  }
}
