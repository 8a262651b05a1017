package io.stagger.worker.pointimport;

import java.util.stream.DoubleStream;

/**
 * Chooses the owners of the partitions that one worker reads, so that ownership ends balanced.
 *
 * <p>A worker keeps what it reads, up to its share. Every worker computes the same matching of
 * surpluses to deficits, so no message is needed.
 */
final class OwnerSelector {
  /**
   * Moving a partition costs a transfer, which a surplus below this part of a share is not worth.
   */
  private static final double TOLERATED_SURPLUS = 0.05;

  private final double[] weights;
  private final long[] assignedBytes;

  private OwnerSelector(double[] weights) {
    this.weights = weights;
    assignedBytes = new long[weights.length];
  }

  /** Returns a selector that spreads partitions over all workers by {@code capacities}. */
  static OwnerSelector createScattering(double[] capacities) {
    return new OwnerSelector(capacities);
  }

  /** Returns the selector of {@code reader}, given the bytes that each worker reads. */
  static OwnerSelector createBalancing(int reader, double[] readBytes, double[] capacities) {
    double bytesPerCapacity = DoubleStream.of(readBytes).sum() / DoubleStream.of(capacities).sum();
    double[] surpluses = new double[readBytes.length];
    double surplusStart = 0;
    for (int worker = 0; worker < readBytes.length; worker++) {
      surpluses[worker] = readBytes[worker] - bytesPerCapacity * capacities[worker];
      surplusStart += worker < reader ? Math.max(0, surpluses[worker]) : 0;
    }
    double[] weights = new double[readBytes.length];
    weights[reader] = Math.max(1, readBytes[reader] - surpluses[reader]);
    if (surpluses[reader] > TOLERATED_SURPLUS * weights[reader]) {
      double deficitStart = 0;
      for (int worker = 0; worker < readBytes.length; worker++) {
        double deficitEnd = deficitStart + Math.max(0, -surpluses[worker]);
        double overlap =
            Math.min(deficitEnd, surplusStart + surpluses[reader])
                - Math.max(deficitStart, surplusStart);
        weights[worker] += Math.max(0, overlap);
        deficitStart = deficitEnd;
      }
    }
    return new OwnerSelector(weights);
  }

  /**
   * Returns the owner of a partition of {@code byteCount}. Ties go to workers after {@code reader}.
   */
  int chooseOwner(int reader, long byteCount) {
    int owner = reader;
    for (int distance = 1; distance < weights.length; distance++) {
      int worker = (reader + distance) % weights.length;
      if (getLoad(worker, byteCount) < getLoad(owner, byteCount)) {
        owner = worker;
      }
    }
    assignedBytes[owner] += byteCount;
    return owner;
  }

  private double getLoad(int worker, long byteCount) {
    return (assignedBytes[worker] + byteCount / 2.0) / weights[worker];
  }
}
