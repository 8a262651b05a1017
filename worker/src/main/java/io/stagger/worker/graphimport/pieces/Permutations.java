package io.stagger.worker.graphimport.pieces;

/** Gathers and counting sorts. Each is a loop of its own, so that its cache misses overlap. */
public final class Permutations {
  private Permutations() {}

  public static int[] createIdentity(int count) {
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      indexes[index] = index;
    }
    return indexes;
  }

  public static int[] invertOrder(int[] order) {
    int[] ranks = new int[order.length];
    for (int rank = 0; rank < order.length; rank++) {
      ranks[order[rank]] = rank;
    }
    return ranks;
  }

  public static long[] gatherLongs(long[] values, int[] indexes) {
    long[] selected = new long[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      selected[index] = values[indexes[index]];
    }
    return selected;
  }

  public static int[] gatherInts(int[] values, int[] indexes) {
    int[] selected = new int[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      selected[index] = values[indexes[index]];
    }
    return selected;
  }

  /** Stores each value at the entry of {@code cursors} for its group, and advances that entry. */
  static void scatterLongs(long[] values, int[] groups, int[] cursors, long[] output) {
    for (int index = 0; index < groups.length; index++) {
      output[cursors[groups[index]]++] = values[index];
    }
  }

  /** Replaces each of {@code counts} by the sum of itself and all earlier ones. */
  public static int[] accumulateCounts(int[] counts) {
    for (int index = 1; index < counts.length; index++) {
      counts[index] += counts[index - 1];
    }
    return counts;
  }

  /** Returns the start of each group once {@code groups} are sorted, followed by their length. */
  public static int[] computeGroupOffsets(int[] groups, int groupCount) {
    int[] offsets = new int[groupCount + 1];
    for (int group : groups) {
      offsets[group + 1]++;
    }
    return accumulateCounts(offsets);
  }

  /** Returns the indexes of {@code groups} in a stable order by group. */
  public static int[] orderByGroup(int[] groups, int[] groupOffsets) {
    int[] cursors = groupOffsets.clone();
    int[] order = new int[groups.length];
    for (int index = 0; index < groups.length; index++) {
      order[cursors[groups[index]]++] = index;
    }
    return order;
  }
}
