package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdRanges;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.pipeline.TaskContext;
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
  private final EdgeRuns segment;
  private int bitCount;
  private int segmentCount;

  UniformRouter(TaskContext context, boolean weighted, int rangeCount, long maxSegmentEdgeCount) {
    this.context = context;
    this.rangeCount = rangeCount;
    this.maxSegmentEdgeCount = maxSegmentEdgeCount;
    segment = new EdgeRuns(weighted, 0, 0);
  }

  /** Divides the ids with {@code bitCount} bits equally. Those with 64 bits are signed. */
  static long[] computeSplitters(int bitCount, int rangeCount) {
    long firstId = bitCount == Long.SIZE ? Long.MIN_VALUE : 0;
    long step = Long.divideUnsigned(-1L >>> (Long.SIZE - bitCount), rangeCount);
    long[] splitters = new long[rangeCount - 1];
    Arrays.setAll(splitters, index -> firstId + step * (index + 1));
    return splitters;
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
    if (page.runCount >= MIN_TESTED_EDGE_COUNT) {
      int pageBitCount = findUniformBitCount(page.sources, page.runCount);
      bitCount = bitCount == 0 ? pageBitCount : bitCount;
      if (pageBitCount != bitCount) {
        return false;
      }
    }
    if (bitCount == 0) {
      return false;
    }
    if (segment.runCount + page.runCount > maxSegmentEdgeCount) {
      flushSegment();
    }
    segment.appendSingleEdges(page);
    return true;
  }

  void flushSegment() {
    if (segment.runCount == 0) {
      return;
    }
    IdRanges ranges = new IdRanges(INTEGERS, computeSplitters(bitCount, rangeCount));
    int[] rangeByRun = ranges.findRanges(segment.sources, segment.runCount);
    new PageCodec(INTEGERS)
        .partitionRuns(segment, rangeByRun, rangeCount, context, ParsePhase.UNIFORM_PAGES);
    segment.runCount = 0;
    segmentCount++;
  }

  /** Returns the width of the ids if their highest bits are evenly distributed, and otherwise 0. */
  private static int findUniformBitCount(long[] ids, int count) {
    long allBits = 0;
    for (int index = 0; index < count; index++) {
      allBits |= ids[index];
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(allBits);
    int[] bucketCounts = new int[1 << BUCKET_BITS];
    int shift = Math.max(0, width - BUCKET_BITS);
    for (int index = 0; index < count; index++) {
      bucketCounts[(int) (ids[index] >>> shift)]++;
    }
    int meanCount = count >>> BUCKET_BITS;
    return Arrays.stream(bucketCounts).allMatch(size -> size > 0 && size <= 3 * meanCount)
        ? width
        : 0;
  }
}
