package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.EdgePartitioner;
import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Routes shuffled edges within their parse task if their sources are uniform hashes, whose
 * splitters need no sample. If {@link RangePlanner} then confirms those splitters, no route task
 * reads them.
 */
final class UniformRouter {
  private static final int BUCKET_BITS = 8;

  /** A smaller page cannot be tested, and is uniform if an earlier page was. */
  private static final int MIN_TESTED_EDGE_COUNT = 16 << BUCKET_BITS;

  private final TaskContext context;
  private final int rangeCount;
  private final long maxSegmentEdgeCount;
  private final EdgePartitioner segment;
  private int[] ranges = IntArrays.EMPTY_ARRAY;
  private int bitCount;
  private int segmentCount;

  /** Clears {@code segment}, which has {@code rangeCount} partitions. */
  UniformRouter(
      TaskContext context, EdgePartitioner segment, int rangeCount, long maxSegmentEdgeCount) {
    this.context = context;
    this.segment = segment;
    this.rangeCount = rangeCount;
    this.maxSegmentEdgeCount = maxSegmentEdgeCount;
    segment.clearEdges();
  }

  /**
   * Divides the ids with {@code bitCount} bits equally, by their highest 32 bits. Those with 64
   * bits are signed.
   */
  static long[] computeSplitters(int bitCount, int rangeCount) {
    long[] splitters = new long[rangeCount - 1];
    for (int range = 1; range < rangeCount; range++) {
      long prefix = Math.ceilDiv((long) range << Integer.SIZE, rangeCount);
      splitters[range - 1] =
          bitCount >= Integer.SIZE
              ? (prefix << (bitCount - Integer.SIZE)) + getFirstId(bitCount)
              : Math.ceilDiv(prefix, 1L << (Integer.SIZE - bitCount));
    }
    return splitters;
  }

  /** Stores the range among {@link #computeSplitters} of the first {@code count} {@code ids}. */
  static void computeRanges(long[] ids, int count, int bitCount, int rangeCount, int[] ranges) {
    long firstId = getFirstId(bitCount);
    for (int index = 0; index < count; index++) {
      long prefix = (ids[index] - firstId) << (Long.SIZE - bitCount) >>> Integer.SIZE;
      ranges[index] = (int) ((prefix * rangeCount) >>> Integer.SIZE);
    }
  }

  /** Returns the width of the routed sources, or 0 if there are none. */
  int getBitCount() {
    return bitCount;
  }

  int getSegmentCount() {
    return segmentCount;
  }

  /** Takes the edges of {@code page}, whose ids are integers, or returns false. */
  boolean offerPage(EdgeRuns page) {
    if (rangeCount == 1 || !page.hasSingleEdges) {
      return false;
    }
    int width = computeWidth(page.sources, page.runCount);
    if (page.runCount >= MIN_TESTED_EDGE_COUNT) {
      if ((bitCount > 0 && width != bitCount) || !isUniform(page.sources, page.runCount, width)) {
        return false;
      }
      bitCount = width;
    } else if (bitCount == 0 || width > bitCount) {
      return false;
    }
    if (segment.getEdgeCount() + page.runCount > maxSegmentEdgeCount) {
      flushSegment();
    }
    ranges = IntArrays.grow(ranges, page.runCount, 0);
    computeRanges(page.sources, page.runCount, bitCount, rangeCount, ranges);
    segment.addPage(page, ranges);
    return true;
  }

  void flushSegment() {
    if (segment.getEdgeCount() > 0) {
      segment.flushEdges(context, ParsePhase.UNIFORM_PAGES);
      segmentCount++;
    }
  }

  private static long getFirstId(int bitCount) {
    return bitCount == Long.SIZE ? Long.MIN_VALUE : 0;
  }

  private static int computeWidth(long[] ids, int count) {
    long allBits = 0;
    for (int index = 0; index < count; index++) {
      allBits |= ids[index];
    }
    return Long.SIZE - Long.numberOfLeadingZeros(allBits);
  }

  /** Returns whether the highest of the {@code width} bits of the ids are evenly distributed. */
  private static boolean isUniform(long[] ids, int count, int width) {
    int[] bucketCounts = new int[1 << BUCKET_BITS];
    int shift = Math.max(0, width - BUCKET_BITS);
    for (int index = 0; index < count; index++) {
      bucketCounts[(int) (ids[index] >>> shift)]++;
    }
    int meanCount = count >>> BUCKET_BITS;
    return Arrays.stream(bucketCounts).allMatch(size -> size > 0 && size <= 3 * meanCount);
  }
}
