package io.stagger.worker.dataset;

import static io.stagger.transport.grid.UnitMemory.HEAP_BYTES_PER_VERTEX;

/**
 * The memory with which a fixed-point job runs on a stored graph, summed over all workers. It
 * includes one copy of each block in the page cache. A standby's copy is read only after a move.
 */
public final class IterationMemory {
  /**
   * The sender has a position, an accumulator, a total and an encoded target: 21 bytes. The owner
   * has a target and a queued total, and both holders an encoded target: 15. Rows with a common
   * target share most of that.
   */
  private static final int HEAP_BYTES_PER_FAR_ROW = 21 + 15;

  /** The two relays have a position and an encoded target each, and one has an accumulator. */
  private static final int RELAY_BYTES_PER_FAR_ROW = 19;

  /** A near offset. Sweeps read neither out-degrees nor ids. */
  private static final int MAPPED_BYTES_PER_VERTEX = 4;

  /** G1 gives whole regions to an array of half a region or more. */
  private static final long REGION_BYTES = 1 << 20;

  private static final int ARRAY_HEADER_BYTES = 16;

  /**
   * The memory for jobs of a worker of 1.5 GiB. A smaller one has no room for G1's tables and
   * partly filled regions; see journal/worker-memory.md.
   */
  private static final long MIN_REGION_WORKER_BYTES = 1190 << 20;

  private IterationMemory() {}

  /** Returns whether a worker of that size uses G1, and so needs {@link #estimateRegionBytes}. */
  public static boolean hasHeapRegions(long memoryBytes, int threadCount) {
    return threadCount > 1 && memoryBytes >= MIN_REGION_WORKER_BYTES;
  }

  /** Returns the heap that whole regions add to the vertex arrays of a unit. */
  public static long estimateRegionBytes(int vertexCount) {
    // The contributions have a power of two as their length, and count as two arrays.
    long byteCount =
        (HEAP_BYTES_PER_VERTEX / Double.BYTES - 2) * computeArrayBytes(vertexCount)
            + computeArrayBytes(2L * Integer.highestOneBit(vertexCount));
    return Math.max(0, byteCount - estimateHeapBytes(vertexCount, 0));
  }

  private static long computeArrayBytes(long doubleCount) {
    long byteCount = Double.BYTES * doubleCount;
    return byteCount + ARRAY_HEADER_BYTES < REGION_BYTES / 2
        ? byteCount
        : REGION_BYTES * Math.ceilDiv(byteCount + ARRAY_HEADER_BYTES, REGION_BYTES);
  }

  /** Returns the bytes of heap and page cache, without those of relays. */
  public static long estimateBytes(
      long vertexCount, long edgeCount, long farRowCount, boolean weighted) {
    // A near edge takes 2 bytes and a far one 4. Far rows have about two edges on average.
    long farEdgeCount = Math.min(edgeCount, 2 * farRowCount);
    return estimateHeapBytes(vertexCount, farRowCount)
        + vertexCount * MAPPED_BYTES_PER_VERTEX
        + (edgeCount + farEdgeCount) * Short.BYTES
        + (weighted ? edgeCount * Double.BYTES : 0);
  }

  /** Returns the part of {@link #estimateBytes} that is on the heap. */
  public static long estimateHeapBytes(long vertexCount, long farRowCount) {
    return vertexCount * HEAP_BYTES_PER_VERTEX + farRowCount * HEAP_BYTES_PER_FAR_ROW;
  }

  /**
   * Returns the heap that the relays between {@code groupCount} groups of workers need in addition.
   */
  public static long estimateRelayBytes(long farRowCount, int groupCount) {
    return groupCount <= 1 ? 0 : farRowCount * RELAY_BYTES_PER_FAR_ROW;
  }
}
