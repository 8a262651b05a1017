package io.stagger.worker.exact.reduce;

import java.util.Comparator;

/**
 * Names one reduce. A round has a second one, of absolute sums, if a total that its first one
 * changes is lost. Both give the same updates, but their partial sums must never be added.
 */
public record ReduceId(int round, boolean isAbsolute) implements Comparable<ReduceId> {
  private static final Comparator<ReduceId> ORDER =
      Comparator.comparingInt(ReduceId::round).thenComparing(ReduceId::isAbsolute);

  @Override
  public int compareTo(ReduceId other) {
    return ORDER.compare(this, other);
  }
}
