package io.stagger.worker.graphimport.ids;

/** The indexed loops that every phase of an import shares, so that the JIT compiles each once. */
public final class IndexArrays {
  private IndexArrays() {}

  /** Sets {@code result[i] = values[indexes[i]]} and returns it. It may be {@code indexes}. */
  public static int[] gatherValues(int[] values, int[] indexes, int[] result) {
    gatherRange(values, indexes, 0, indexes.length, result);
    return result;
  }

  /** Sets {@code result[i - from] = values[indexes[i]]} for {@code from <= i < to}. */
  public static void gatherRange(int[] values, int[] indexes, int from, int to, int[] result) {
    for (int i = from; i < to; i++) {
      result[i - from] = values[indexes[i]];
    }
  }

  /** Sets {@code result[positions[from + i]] = values[i]}. */
  public static void storeValues(int[] values, int[] positions, int from, int[] result) {
    for (int i = 0; i < values.length; i++) {
      result[positions[from + i]] = values[i];
    }
  }

  /**
   * Replaces each of the first {@code count} of {@code rows} with its cursor, which it advances.
   */
  public static int[] claimPositions(int[] rows, int count, int[] cursors) {
    for (int i = 0; i < count; i++) {
      rows[i] = cursors[rows[i]]++;
    }
    return rows;
  }

  /** Appends each {@code values[i]} to {@code result} at the cursor of {@code rows[i]}. */
  public static void scatterValues(int[] values, int[] rows, int[] cursors, int[] result) {
    for (int i = 0; i < rows.length; i++) {
      result[cursors[rows[i]]++] = values[i];
    }
  }

  /**
   * Returns the indexes of {@code groups} in a stable order of their values.
   *
   * @param groupEnds zeros, which become the end of each group in the result
   */
  public static int[] sortByGroup(int[] groups, int[] groupEnds) {
    countIndexes(groups, groupEnds);
    convertCountsToOffsets(groupEnds);
    int[] order = new int[groups.length];
    for (int i = 0; i < groups.length; i++) {
      order[groupEnds[groups[i]]++] = i;
    }
    return order;
  }

  /** Returns the low halves of the first {@code count} of {@code values}. */
  public static int[] copyLowHalves(long[] values, int count) {
    int[] lowHalves = new int[count];
    for (int i = 0; i < count; i++) {
      lowHalves[i] = (int) values[i];
    }
    return lowHalves;
  }

  /** Increments {@code counts[index]} for each of {@code indexes}. */
  public static void countIndexes(int[] indexes, int[] counts) {
    for (int index : indexes) {
      counts[index]++;
    }
  }

  /** Adds each {@code values[i]} to {@code sums[indexes[i]]}. */
  public static void addValues(int[] values, int[] indexes, int[] sums) {
    for (int i = 0; i < values.length; i++) {
      sums[indexes[i]] += values[i];
    }
  }

  /** Fills {@code indexes} with consecutive values from {@code firstIndex}, and returns it. */
  public static int[] fillAscending(int[] indexes, int firstIndex) {
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = firstIndex + i;
    }
    return indexes;
  }

  /** Replaces each of {@code counts} with the sum of those before it. */
  public static void convertCountsToOffsets(int[] counts) {
    int offset = 0;
    for (int i = 0; i < counts.length; i++) {
      int count = counts[i];
      counts[i] = offset;
      offset = Math.addExact(offset, count);
    }
  }

  /** Adds {@code offset} to {@code indexes} from {@code from} inclusive to {@code to} exclusive. */
  public static void addOffset(int[] indexes, int from, int to, int offset) {
    for (int i = from; i < to; i++) {
      indexes[i] += offset;
    }
  }
}
