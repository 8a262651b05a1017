package io.stagger.worker.fixedpoint.unit;

import java.util.List;

/** Keeps the best value of each position, and flags those that were not sent yet. */
final class MinimumAccumulator extends Accumulator {
  /** Both are empty until the first value arrives. */
  private double[] values = new double[0];

  private long[] flags = new long[0];

  MinimumAccumulator(UnitJob job, TargetLayout layout) {
    super(job, layout);
  }

  @Override
  synchronized void releaseValues() {
    layout.recycleArray(values);
    values = new double[0];
    flags = new long[0];
  }

  @Override
  synchronized void addEntries(
      double[] entries, int firstEntry, int[] positions, int firstPosition, int count) {
    if (values.length == 0) {
      values = layout.allocateArray(job.getIdentity());
      flags = new long[Math.ceilDiv(values.length, Long.SIZE)];
    }
    job.getKernel().scatterMinima(entries, firstEntry, positions, firstPosition, count, values);
    for (int index = 0, list = 0; index < count; index++) {
      if (entries[firstEntry + index] != 0) {
        int position = positions[firstPosition + index];
        flags[position >>> 6] |= 1L << position;
        list = layout.findList(position, list);
        norms[list]++;
      }
    }
  }

  /** Copies the flagged values of a list to the codec's entries, and returns their count. */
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
    norms[list] = 0;
    return count;
  }

  @Override
  synchronized void drainList(int list, double threshold, List<Section> sections) {
    if (norms[list] != 0) {
      SectionCodec codec = SectionCodec.getThreadInstance();
      int count = takeFlaggedEntries(list, codec);
      sections.add(codec.encodeSection(layout.getList(list), SectionCodec.MINIMA, count));
    }
  }

  @Override
  synchronized void transferList(int list, int[] targets, double[] inbound) {
    if (values.length != 0) {
      job.getKernel()
          .scatterValues(values, layout.getStart(list), targets, 0, targets.length, inbound, 0);
      int _ = takeFlaggedEntries(list, SectionCodec.getThreadInstance());
    }
  }
}
