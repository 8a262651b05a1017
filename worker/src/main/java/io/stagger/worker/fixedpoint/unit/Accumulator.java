package io.stagger.worker.fixedpoint.unit;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One value for each position of some target lists. It holds the changes that were not sent yet, or
 * the minima so far with a flag for those that were not sent yet. Not thread-safe.
 */
final class Accumulator {
  /** Above this share of significant changes, a bitmap saves too little for its time. */
  private static final double MIN_DENSE_SHARE = 0.7;

  private final UnitJob job;
  private final double[] values;

  /** 1 for each unsent minimum. It is empty for changes. */
  private final byte[] unsentFlags;

  Accumulator(UnitJob job, int positionCount) {
    this.job = job;
    values = new double[positionCount];
    unsentFlags = new byte[holdsChanges() ? 0 : positionCount];
    if (!holdsChanges()) {
      Arrays.fill(values, job.getIdentity());
    }
  }

  private boolean holdsChanges() {
    return job.getMode() == ExchangeMode.CHANGES;
  }

  /**
   * Combines {@code count} entries into their positions, and replaces each by its term of a norm:
   * the magnitude of a change, or 1 for a new minimum.
   */
  void addEntries(double[] entries, int firstEntry, int[] positions, int firstPosition, int count) {
    if (!holdsChanges()) {
      job.getKernel()
          .scatterMinima(entries, firstEntry, positions, firstPosition, count, values, unsentFlags);
      return;
    }
    for (int index = 0; index < count; index++) {
      double change = entries[firstEntry + index];
      values[positions[firstPosition + index]] += change;
      entries[firstEntry + index] = Math.abs(change);
    }
  }

  /**
   * Encodes the unsent values of the {@code length} positions from {@code start}, or returns null
   * if there are none. Rounding remainders stay, and so may the changes up to {@code threshold}.
   *
   * @param targets the local index of each position, for an explicit section
   */
  byte @Nullable [] drainRange(int start, int length, double threshold, int @Nullable [] targets) {
    SectionCodec codec = SectionCodec.getThreadInstance();
    codec.reserveEntries(length);
    int count =
        holdsChanges()
            ? selectChanges(start, length, threshold, codec.getPositions())
            : selectMinima(start, length, codec.getPositions());
    if (count == 0) {
      return null;
    }
    int[] positions = codec.getPositions();
    double[] entries = codec.getValues();
    if (holdsChanges() && targets == null && count > MIN_DENSE_SHARE * length) {
      codec.listDensePositions(length);
      System.arraycopy(values, start, entries, 0, length);
      byte[] bytes = codec.encodeEntries(SectionCodec.CHANGES, length, null);
      System.arraycopy(entries, 0, values, start, length);
      return bytes;
    }
    for (int entry = 0; entry < count; entry++) {
      entries[entry] = values[start + positions[entry]];
    }
    byte[] bytes =
        codec.encodeEntries(
            holdsChanges() ? SectionCodec.CHANGES : SectionCodec.MINIMA, count, targets);
    for (int entry = 0; entry < count; entry++) {
      values[start + positions[entry]] = entries[entry];
    }
    return bytes;
  }

  private int selectChanges(int start, int length, double threshold, int[] positions) {
    int count = 0;
    for (int position = 0; position < length; position++) {
      positions[count] = position;
      count +=
          (int) (Double.doubleToRawLongBits(threshold - Math.abs(values[start + position])) >>> 63);
    }
    return count;
  }

  private int selectMinima(int start, int length, int[] positions) {
    int count = 0;
    for (int position = 0; position < length; position++) {
      positions[count] = position;
      count += unsentFlags[start + position];
    }
    Arrays.fill(unsentFlags, start, start + length, (byte) 0);
    return count;
  }

  /** Returns the norm of what {@link #drainRange} has left in a range. */
  double sumRemainders(int start, int length) {
    double sum = 0;
    for (int position = start; holdsChanges() && position < start + length; position++) {
      sum += Math.abs(values[position]);
    }
    return sum;
  }

  /** Combines the positions from {@code start} into their {@code targets}, without rounding. */
  void transferRange(int start, int[] targets, double[] inbound) {
    job.getKernel().scatterValues(values, start, targets, 0, targets.length, inbound, 0);
    if (holdsChanges()) {
      Arrays.fill(values, start, start + targets.length, 0);
    } else {
      Arrays.fill(unsentFlags, start, start + targets.length, (byte) 0);
    }
  }
}
