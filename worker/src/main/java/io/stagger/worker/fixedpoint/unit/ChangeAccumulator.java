package io.stagger.worker.fixedpoint.unit;

import java.util.Arrays;
import java.util.List;

/**
 * Sums the unsent changes of each position. A <em>chunk</em> of positions is dirty from an addition
 * until a drain reads it, so a drain can skip the units that have not published since the last one.
 */
final class ChangeAccumulator extends Accumulator {
  private static final int CHUNK_BITS = 5;

  /** Above this share of significant changes, a bitmap saves too little for its time. */
  private static final double MIN_DENSE_SHARE = 0.8;

  /** For each list, the norm that its last drain has left. */
  private final double[] retainedNorms;

  /** Both are empty until the first value arrives. */
  private double[] values = new double[0];

  private boolean[] dirtyChunks = new boolean[0];

  /** Keeps the compiler from removing loads that only fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedBits;

  ChangeAccumulator(UnitJob job, TargetLayout layout) {
    super(job, layout);
    retainedNorms = new double[norms.length];
  }

  @Override
  synchronized void releaseValues() {
    layout.recycleArray(values);
    values = new double[0];
    dirtyChunks = new boolean[0];
    Arrays.fill(retainedNorms, 0);
  }

  private void allocateValues() {
    if (values.length == 0) {
      values = layout.allocateArray(0);
      dirtyChunks = new boolean[(values.length >>> CHUNK_BITS) + 1];
    }
  }

  @Override
  synchronized void addEntries(
      double[] entries, int firstEntry, int[] positions, int firstPosition, int count) {
    allocateValues();
    double[] changes = values;
    boolean[] dirty = dirtyChunks;
    prefetchValues(positions, firstPosition, count);
    int list = 0;
    int listEnd = layout.getStart(1);
    double growth = 0;
    for (int index = 0; index < count; index++) {
      int position = positions[firstPosition + index];
      if (position >= listEnd) {
        norms[list] += growth;
        growth = 0;
        list = layout.findList(position, list);
        listEnd = layout.getStart(list + 1);
      }
      double previous = changes[position];
      double next = previous + entries[firstEntry + index];
      changes[position] = next;
      dirty[position >>> CHUNK_BITS] = true;
      growth += Math.abs(next) - Math.abs(previous);
    }
    norms[list] += growth;
  }

  /**
   * Loads the cache lines of runs of positions. These misses overlap, whereas in {@link
   * #addEntries} a mispredicted branch follows each run.
   */
  private void prefetchValues(int[] positions, int firstPosition, int count) {
    long bits = 0;
    for (int index = 0; index < count; index += 4) {
      bits ^= Double.doubleToRawLongBits(values[positions[firstPosition + index]]);
    }
    prefetchedBits = bits;
  }

  /**
   * Encodes the urgent entries of {@code codec}, which belong to {@code positions} of a list. They
   * take the unsent changes of these positions along, and leave their rounding remainders there.
   */
  synchronized Section encodeUrgentChanges(int list, int[] positions, SectionCodec codec) {
    allocateValues();
    double[] entries = codec.getValues();
    double growth = 0;
    for (int entry = 0; entry < positions.length; entry++) {
      growth -= Math.abs(values[positions[entry]]);
      entries[entry] += values[positions[entry]];
      values[positions[entry]] = 0;
    }
    Section section = codec.encodeUrgentChanges(layout.getList(list).getUnit(), positions.length);
    for (int entry = 0; entry < positions.length; entry++) {
      double previous = values[positions[entry]];
      values[positions[entry]] = previous + entries[entry];
      growth += Math.abs(previous + entries[entry]) - Math.abs(previous);
    }
    norms[list] += growth;
    return section;
  }

  @Override
  synchronized void drainList(int list, double threshold, List<Section> sections) {
    if (getPendingChange(list) <= threshold) {
      return;
    }
    int start = layout.getStart(list);
    int end = layout.getStart(list + 1);
    SectionCodec codec = SectionCodec.getThreadInstance();
    codec.reserveEntries(end - start);
    // Clean chunks are skipped only while they have a small part of the norm.
    boolean skipsCleanChunks = norms[list] > 4 * Math.abs(retainedNorms[list]);
    int count =
        skipsCleanChunks
            ? selectDirtyChanges(start, end, threshold, codec)
            : selectChanges(start, start, end, threshold, codec, 0);
    // The first and the last chunk may also belong to other lists, so they stay dirty.
    int firstChunk = Math.ceilDiv(start, 1 << CHUNK_BITS);
    Arrays.fill(dirtyChunks, Math.min(firstChunk, end >>> CHUNK_BITS), end >>> CHUNK_BITS, false);
    TargetList targets = layout.getList(list);
    if (count > MIN_DENSE_SHARE * (end - start) && targets.getSource() != Section.EXPLICIT) {
      count = end - start;
      codec.listDensePositions(count);
      System.arraycopy(values, start, codec.getValues(), 0, count);
    }
    if (count > 0) {
      sections.add(codec.encodeSection(targets, SectionCodec.CHANGES, count));
      norms[list] -= keepRemainders(start, count, codec);
    }
    if (!skipsCleanChunks || count == end - start) {
      // This also removes the rounding error of the running sum.
      norms[list] = SectionCodec.sumMagnitudes(values, start, end);
    }
    retainedNorms[list] = norms[list];
  }

  private int selectDirtyChanges(int start, int end, double threshold, SectionCodec codec) {
    int count = 0;
    for (int chunk = start >>> CHUNK_BITS; chunk << CHUNK_BITS < end; chunk++) {
      int from = Math.max(start, chunk << CHUNK_BITS);
      while (chunk << CHUNK_BITS < end && dirtyChunks[chunk]) {
        chunk++;
      }
      count =
          selectChanges(start, from, Math.min(end, chunk << CHUNK_BITS), threshold, codec, count);
    }
    return count;
  }

  /**
   * Appends the changes above {@code threshold} in a range of the list at {@code start} to the
   * first {@code firstEntry} entries of {@code codec}. Returns the new count.
   */
  private int selectChanges(
      int start, int from, int to, double threshold, SectionCodec codec, int firstEntry) {
    double[] changes = values;
    int[] positions = codec.getPositions();
    double[] entries = codec.getValues();
    int count = firstEntry;
    for (int position = from; position < to; position++) {
      double change = changes[position];
      positions[count] = position - start;
      entries[count] = change;
      count += (int) (Double.doubleToRawLongBits(threshold - Math.abs(change)) >>> 63);
    }
    return count;
  }

  /**
   * Stores the remainders that {@code codec} has after an encoding. Returns the norm's decrease.
   */
  private double keepRemainders(int start, int count, SectionCodec codec) {
    double[] changes = values;
    int[] positions = codec.getPositions();
    double[] remainders = codec.getValues();
    double decrease = 0;
    for (int entry = 0; entry < count; entry++) {
      int position = start + positions[entry];
      decrease += Math.abs(changes[position]) - Math.abs(remainders[entry]);
      changes[position] = remainders[entry];
    }
    return decrease;
  }

  @Override
  synchronized void transferList(int list, int[] targets, double[] inbound) {
    if (values.length != 0) {
      int start = layout.getStart(list);
      job.getKernel().scatterValues(values, start, targets, 0, targets.length, inbound, 0);
      Arrays.fill(values, start, start + targets.length, 0);
      norms[list] = 0;
      retainedNorms[list] = 0;
    }
  }
}
