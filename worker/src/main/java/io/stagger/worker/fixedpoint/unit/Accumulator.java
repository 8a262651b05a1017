package io.stagger.worker.fixedpoint.unit;

import java.util.Arrays;
import java.util.List;

/**
 * One value for each position of the target lists of consecutive units. It holds the changes that
 * were not sent yet, or the minima so far. Thread-safe; the getters never block.
 *
 * <p>A <em>flag</em> marks each urgent change and each unsent minimum, so that draining them takes
 * no pass over all values.
 */
final class Accumulator {
  /** Above this share of significant changes, a bitmap saves too little for its time. */
  private static final double MIN_DENSE_SHARE = 0.7;

  private final UnitJob job;
  private final TargetLayout layout;
  private final boolean holdsChanges;

  /** For each list, the L1 norm of its changes, or the count of its unsent minima. */
  private final double[] norms;

  /** For each list, the L1 norm of the urgent changes since its last drain. */
  private final double[] urgentNorms;

  /** Both are empty until the first value arrives. */
  private double[] values = new double[0];

  private long[] flags = new long[0];

  Accumulator(UnitJob job, TargetLayout layout) {
    this.job = job;
    this.layout = layout;
    holdsChanges = job.getMode() == ExchangeMode.CHANGES;
    norms = new double[layout.getListCount()];
    urgentNorms = new double[norms.length];
  }

  double getPendingChange(int list) {
    // Rounding can leave a running sum of differences slightly negative.
    return Math.abs(norms[list]);
  }

  double getUrgentChange(int list) {
    return urgentNorms[list];
  }

  synchronized void clear() {
    values = new double[0];
    flags = new long[0];
    Arrays.fill(norms, 0);
    Arrays.fill(urgentNorms, 0);
  }

  /** Combines {@code count} entries into their ascending positions, and overwrites the entries. */
  synchronized void addEntries(
      double[] entries,
      int firstEntry,
      int[] positions,
      int firstPosition,
      int count,
      boolean isUrgent) {
    if (values.length == 0) {
      values = new double[layout.getPositionCount()];
      flags = new long[Math.ceilDiv(values.length, Long.SIZE)];
      Arrays.fill(values, job.getIdentity());
    }
    if (holdsChanges) {
      if (isUrgent) {
        flagUrgentChanges(entries, firstEntry, positions, firstPosition, count);
      }
      addChanges(entries, firstEntry, positions, firstPosition, count);
    } else {
      job.getKernel().scatterMinima(entries, firstEntry, positions, firstPosition, count, values);
      flagEntries(entries, firstEntry, positions, firstPosition, count);
    }
    layout.sumByList(entries, firstEntry, positions, firstPosition, count, norms);
  }

  /** Replaces each entry by the growth of its position's magnitude. */
  private void addChanges(
      double[] entries, int firstEntry, int[] positions, int firstPosition, int count) {
    double[] changes = values;
    for (int index = 0; index < count; index++) {
      int position = positions[firstPosition + index];
      double previous = changes[position];
      double next = previous + entries[firstEntry + index];
      changes[position] = next;
      entries[firstEntry + index] = Math.abs(next) - Math.abs(previous);
    }
  }

  private void flagUrgentChanges(
      double[] entries, int firstEntry, int[] positions, int firstPosition, int count) {
    flagEntries(entries, firstEntry, positions, firstPosition, count);
    double[] magnitudes = new double[count];
    for (int index = 0; index < count; index++) {
      magnitudes[index] = Math.abs(entries[firstEntry + index]);
    }
    layout.sumByList(magnitudes, 0, positions, firstPosition, count, urgentNorms);
  }

  private void flagEntries(
      double[] entries, int firstEntry, int[] positions, int firstPosition, int count) {
    for (int index = 0; index < count; index++) {
      int position = positions[firstPosition + index];
      if (entries[firstEntry + index] != 0) {
        flags[position >>> 6] |= 1L << position;
      }
    }
  }

  /** Moves the flagged values of a list to the codec's entries, and returns their count. */
  private int takeFlaggedEntries(int list, SectionCodec codec) {
    int start = layout.getStart(list);
    int end = layout.getStart(list + 1);
    codec.reserveEntries(end - start);
    int[] positions = codec.getPositions();
    double[] entries = codec.getValues();
    int count = 0;
    for (int word = start >>> 6; word << 6 < end; word++) {
      long mask =
          (word == start >>> 6 ? -1L << start : -1) & (word == end >>> 6 ? ~(-1L << end) : -1);
      for (long bits = flags[word] & mask; bits != 0; bits &= bits - 1) {
        int position = word << 6 | Long.numberOfTrailingZeros(bits);
        positions[count] = position - start;
        entries[count++] = values[position];
      }
      flags[word] &= ~mask;
    }
    (holdsChanges ? urgentNorms : norms)[list] = 0;
    if (holdsChanges) {
      for (int entry = 0; entry < count; entry++) {
        values[start + positions[entry]] = 0;
        norms[list] -= Math.abs(entries[entry]);
      }
    }
    return count;
  }

  /** Adds a section of the urgent changes of a list to {@code sections}, if it has any. */
  synchronized void drainUrgentChanges(int list, List<Section> sections) {
    if (urgentNorms[list] != 0) {
      SectionCodec codec = SectionCodec.getThreadInstance();
      int count = takeFlaggedEntries(list, codec);
      sections.add(encodeSection(list, SectionCodec.URGENT_CHANGES, count, codec));
      norms[list] += keepRemainders(layout.getStart(list), count, codec);
    }
  }

  /**
   * Adds the sections of a list's unsent values to {@code sections}. Rounding remainders stay, and
   * so may the changes up to {@code threshold}.
   */
  synchronized void drainList(int list, double threshold, List<Section> sections) {
    drainUrgentChanges(list, sections);
    if (norms[list] == 0) {
      return;
    }
    SectionCodec codec = SectionCodec.getThreadInstance();
    if (holdsChanges) {
      drainChanges(list, threshold, codec, sections);
    } else {
      sections.add(
          encodeSection(list, SectionCodec.MINIMA, takeFlaggedEntries(list, codec), codec));
    }
  }

  private void drainChanges(
      int list, double threshold, SectionCodec codec, List<Section> sections) {
    int start = layout.getStart(list);
    int length = layout.getList(list).getTargetCount();
    codec.reserveEntries(length);
    int[] positions = codec.getPositions();
    double[] entries = codec.getValues();
    int count = 0;
    double norm = 0;
    for (int position = 0; position < length; position++) {
      double change = values[start + position];
      positions[count] = position;
      entries[count] = change;
      long sendMask = Double.doubleToRawLongBits(threshold - Math.abs(change)) >> 63;
      count -= (int) sendMask;
      norm += Double.longBitsToDouble(Double.doubleToRawLongBits(Math.abs(change)) & ~sendMask);
    }
    if (count > MIN_DENSE_SHARE * length && !isExplicit(list)) {
      codec.listDensePositions(length);
      System.arraycopy(values, start, entries, 0, length);
      count = length;
      norm = 0;
    }
    if (count > 0) {
      sections.add(encodeSection(list, SectionCodec.CHANGES, count, codec));
    }
    norms[list] = norm + keepRemainders(start, count, codec);
  }

  /** Stores the remainders that {@code codec} has after an encoding, and returns their norm. */
  private double keepRemainders(int start, int count, SectionCodec codec) {
    int[] positions = codec.getPositions();
    double[] remainders = codec.getValues();
    double norm = 0;
    for (int entry = 0; entry < count; entry++) {
      values[start + positions[entry]] = remainders[entry];
      norm += Math.abs(remainders[entry]);
    }
    return norm;
  }

  private boolean isExplicit(int list) {
    return layout.getList(list).getSource() == Section.EXPLICIT;
  }

  private Section encodeSection(int list, int kind, int count, SectionCodec codec) {
    return codec.encodeSection(layout.getList(list), kind, count);
  }

  /**
   * Moves the urgent changes of a list to the entries of {@code codec}, without rounding, and
   * returns their count.
   */
  synchronized int takeUrgentChanges(int list, SectionCodec codec) {
    return urgentNorms[list] == 0 ? 0 : takeFlaggedEntries(list, codec);
  }

  /** Combines a list's values into their {@code targets} in {@code inbound}, without rounding. */
  synchronized void transferList(int list, int[] targets, double[] inbound) {
    if (values.length == 0) {
      return;
    }
    int start = layout.getStart(list);
    job.getKernel().scatterValues(values, start, targets, 0, targets.length, inbound, 0);
    int _ = takeFlaggedEntries(list, SectionCodec.getThreadInstance());
    if (holdsChanges) {
      Arrays.fill(values, start, start + targets.length, 0);
    }
    norms[list] = 0;
  }
}
