package io.stagger.generator.graph;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Numbers the vertices of a lift from 0, in crawl order. The base is divided into regions of whole
 * hosts. Each copy of a region is a segment of consecutive vertices, and the segments are shuffled.
 * A hub is a region with a single segment.
 */
final class LiftLayout {
  /** Bounds the tables, apart from the hubs. A region is a single host if this allows it. */
  static final int MAX_SEGMENT_COUNT = 1 << 20;

  /** Copy {@code copy} of {@code cell}. The copy of a hub is 0. */
  record CellCopy(int cell, int copy) {}

  private final int copyCount;
  private final int firstHubRegion;
  private final int[] cellRegions;
  private final int[] regionStarts;
  // Indexed by the value of getSegment.
  private final long[] segmentStarts;
  private final int[] orderedSegments;
  // The starts of orderedSegments, followed by the vertex count.
  private final long[] orderedStarts;

  LiftLayout(BaseGraph base, int copyCount, long seed) {
    int[] hosts = base.hosts();
    int hostCount = hosts[base.firstHub() - 1] + 1;
    int hubCount = base.getCellCount() - base.firstHub();
    this.copyCount = copyCount;
    firstHubRegion = Math.min(hostCount, MAX_SEGMENT_COUNT / copyCount);
    cellRegions = new int[hosts.length];
    regionStarts = new int[firstHubRegion + hubCount + 1];
    for (int cell = 0; cell < hosts.length; cell++) {
      cellRegions[cell] =
          cell < base.firstHub()
              ? (int) ((long) hosts[cell] * firstHubRegion / hostCount)
              : firstHubRegion + cell - base.firstHub();
      regionStarts[cellRegions[cell] + 1] = cell + 1;
    }
    orderedSegments = drawPermutation(firstHubRegion * copyCount + hubCount, seed);
    segmentStarts = new long[orderedSegments.length];
    orderedStarts = new long[orderedSegments.length + 1];
    for (int index = 0; index < orderedSegments.length; index++) {
      int region = getRegion(orderedSegments[index]);
      segmentStarts[orderedSegments[index]] = orderedStarts[index];
      orderedStarts[index + 1] =
          orderedStarts[index] + regionStarts[region + 1] - regionStarts[region];
    }
  }

  long getVertexCount() {
    return orderedStarts[orderedSegments.length];
  }

  /** Returns the same vertex for every {@code copy} of a hub. */
  long getVertex(int cell, int copy) {
    int region = cellRegions[cell];
    return segmentStarts[getSegment(region, copy)] + cell - regionStarts[region];
  }

  /** The inverse of {@link #getVertex}. */
  CellCopy findCellCopy(long vertex) {
    int position = Arrays.binarySearch(orderedStarts, vertex);
    int index = position >= 0 ? position : -position - 2;
    int segment = orderedSegments[index];
    int region = getRegion(segment);
    return new CellCopy(
        regionStarts[region] + (int) (vertex - orderedStarts[index]),
        region < firstHubRegion ? segment % copyCount : 0);
  }

  private int getSegment(int region, int copy) {
    return region < firstHubRegion
        ? region * copyCount + copy
        : firstHubRegion * (copyCount - 1) + region;
  }

  private int getRegion(int segment) {
    return segment < firstHubRegion * copyCount
        ? segment / copyCount
        : segment - firstHubRegion * (copyCount - 1);
  }

  private static int[] drawPermutation(int count, long seed) {
    var random = new SplittableRandom(seed);
    int[] values = IntStream.range(0, count).toArray();
    for (int index = 1; index < count; index++) {
      int otherIndex = random.nextInt(index + 1);
      values[index] = values[otherIndex];
      values[otherIndex] = index;
    }
    return values;
  }
}
