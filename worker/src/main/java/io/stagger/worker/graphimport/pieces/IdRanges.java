package io.stagger.worker.graphimport.pieces;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import java.util.Arrays;

/** Divides the order of the ids into ranges. Range {@code r} starts at splitter {@code r - 1}. */
public final class IdRanges {
  private static final int BUCKETS_PER_RANGE = 8;

  private final IdPool pool;
  private final long[] splitters;

  /** Takes non-descending {@code splitters}, which are handles of {@code pool}. */
  public IdRanges(IdPool pool, long[] splitters) {
    this.pool = pool;
    this.splitters = splitters;
  }

  /**
   * Returns splitters that give {@code rangeCount} ranges about equal shares of the {@code weights}
   * of {@code sortedIds}. An id with several shares has empty ranges beside it.
   */
  public static long[] selectSplitters(long[] sortedIds, double[] weights, int rangeCount) {
    double rangeWeight = Arrays.stream(weights).sum() / rangeCount;
    long[] splitters = new long[rangeCount - 1];
    double precedingWeight = 0;
    for (int range = 1, index = 0; range < rangeCount; range++) {
      while (index + 1 < sortedIds.length
          && precedingWeight + weights[index] / 2 < range * rangeWeight) {
        precedingWeight += weights[index++];
      }
      splitters[range - 1] = sortedIds[index];
    }
    return splitters;
  }

  public int getRangeCount() {
    return splitters.length + 1;
  }

  public int findRange(long id) {
    return countSmallerIds(splitters, 0, splitters.length, id, true);
  }

  /** Returns the range of each of the first {@code count} of {@code ids}, which have any order. */
  public int[] findRanges(long[] ids, int count) {
    if (pool == INTEGERS && splitters.length > 1 && count > splitters.length) {
      return findIntegerRanges(ids, count);
    }
    int[] ranges = new int[count];
    for (int index = 0; index < count; index++) {
      ranges[index] = findRange(ids[index]);
    }
    return ranges;
  }

  /** Returns the start of each range in {@code sortedIds}, followed by their count. */
  public int[] findOffsets(long[] sortedIds) {
    int[] offsets = new int[splitters.length + 2];
    for (int index = 0; index < splitters.length; index++) {
      // An exponential search, because a range has few of the ids if there are many ranges.
      int from = offsets[index];
      long step = 16;
      while (from + step < sortedIds.length
          && pool.compareIds(sortedIds[(int) (from + step)], splitters[index]) < 0) {
        step *= 2;
      }
      int to = (int) Math.min(from + step, sortedIds.length);
      offsets[index + 1] = countSmallerIds(sortedIds, from, to, splitters[index], false);
    }
    offsets[splitters.length + 1] = sortedIds.length;
    return offsets;
  }

  /** Searches only the splitters whose highest bits equal those of the id. */
  private int[] findIntegerRanges(long[] ids, int count) {
    long first = splitters[0];
    long last = splitters[splitters.length - 1];
    int bucketLeadingZeros = Long.numberOfLeadingZeros((long) BUCKETS_PER_RANGE * splitters.length);
    int shift = Math.max(0, bucketLeadingZeros - Long.numberOfLeadingZeros(last - first));
    int[] bucketOffsets = new int[(int) ((last - first) >>> shift) + 2];
    for (long splitter : splitters) {
      bucketOffsets[(int) ((splitter - first) >>> shift) + 1]++;
    }
    Permutations.accumulateCounts(bucketOffsets);
    int[] ranges = new int[count];
    for (int index = 0; index < count; index++) {
      int bucket = (int) ((Math.clamp(ids[index], first, last) - first) >>> shift);
      ranges[index] =
          countSmallerIds(
              splitters, bucketOffsets[bucket], bucketOffsets[bucket + 1], ids[index], true);
    }
    return ranges;
  }

  private int countSmallerIds(long[] sortedIds, int from, int to, long id, boolean includesEqual) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pool.compareIds(sortedIds[middle], id) < (includesEqual ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
