package io.stagger.worker.fixedpoint.unit;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/**
 * A sum over all units of the graph, which an event loop reads far more often than tasks change it.
 * Thread-safe, and never blocks.
 */
final class CachedSum {
  private record Result(long version, double sum) {}

  private final DoubleSupplier summation;
  private final AtomicLong version = new AtomicLong();
  private volatile Result result = new Result(0, 0);

  /** The sum must be 0 until the first {@link #invalidate}. */
  CachedSum(DoubleSupplier summation) {
    this.summation = summation;
  }

  /** Must follow each change of a term. */
  void invalidate() {
    version.incrementAndGet();
  }

  double getSum() {
    long currentVersion = version.get();
    Result cached = result;
    if (cached.version != currentVersion) {
      cached = new Result(currentVersion, summation.getAsDouble());
      result = cached;
    }
    return cached.sum;
  }
}
