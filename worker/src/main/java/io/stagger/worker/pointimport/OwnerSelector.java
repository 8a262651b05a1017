package io.stagger.worker.pointimport;

import java.util.stream.DoubleStream;

/**
 * Chooses the owners of the partitions that one member reads, so that ownership ends balanced.
 *
 * <p>A member keeps what it reads, up to its share. Every member computes the same matching of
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

  /** Returns a selector that spreads partitions over all members by {@code capacities}. */
  static OwnerSelector createScattering(double[] capacities) {
    return new OwnerSelector(capacities);
  }

  /** Returns the selector of {@code reader}, given the bytes that each member reads. */
  static OwnerSelector createBalancing(int reader, double[] readBytes, double[] capacities) {
    double bytesPerCapacity = DoubleStream.of(readBytes).sum() / DoubleStream.of(capacities).sum();
    double[] surpluses = new double[readBytes.length];
    double surplusStart = 0;
    for (int member = 0; member < readBytes.length; member++) {
      surpluses[member] = readBytes[member] - bytesPerCapacity * capacities[member];
      surplusStart += member < reader ? Math.max(0, surpluses[member]) : 0;
    }
    double[] weights = new double[readBytes.length];
    weights[reader] = Math.max(1, readBytes[reader] - surpluses[reader]);
    if (surpluses[reader] > TOLERATED_SURPLUS * weights[reader]) {
      double deficitStart = 0;
      for (int member = 0; member < readBytes.length; member++) {
        double deficitEnd = deficitStart + Math.max(0, -surpluses[member]);
        double overlap =
            Math.min(deficitEnd, surplusStart + surpluses[reader])
                - Math.max(deficitStart, surplusStart);
        weights[member] += Math.max(0, overlap);
        deficitStart = deficitEnd;
      }
    }
    return new OwnerSelector(weights);
  }

  /**
   * Returns the owner of a partition of {@code byteCount}. Ties go to members after {@code reader}.
   */
  int chooseOwner(int reader, long byteCount) {
    int owner = reader;
    for (int distance = 1; distance < weights.length; distance++) {
      int member = (reader + distance) % weights.length;
      if (getLoad(member, byteCount) < getLoad(owner, byteCount)) {
        owner = member;
      }
    }
    assignedBytes[owner] += byteCount;
    return owner;
  }

  private double getLoad(int member, long byteCount) {
    return (assignedBytes[member] + byteCount / 2.0) / weights[member];
  }
}
