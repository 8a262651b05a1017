package io.stagger.worker.graphimport.ordering;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Sort keys of one range's vertices, each of which stands for {@code strideBytes} of memory. */
record KeySample(long strideBytes, long[] keys) {
  /** Random low bits, so that a splitter can divide any number of vertices with one key. */
  static final int TIE_BITS = 10;

  private static final int MIN_COUNT_PER_RANGE = 64;
  private static final int MIN_TOTAL_COUNT = 8192;
  private static final int DANGLING_VERTEX_BYTES = 32;

  /**
   * Stores and samples the {@code keys} of all nodes, which have at most 53 bits. The sources come
   * first, and need {@code sourceBytes}.
   */
  static KeySample storeKeys(
      long[] keys, long[] sourceBytes, OrderingPlan plan, int range, TaskContext context) {
    long totalBytes =
        Arrays.stream(sourceBytes).sum()
            + (long) DANGLING_VERTEX_BYTES * (keys.length - sourceBytes.length);
    long strideBytes =
        1 + totalBytes / Math.max(MIN_COUNT_PER_RANGE, MIN_TOTAL_COUNT / plan.rangeCount());
    LongArrayList sample = new LongArrayList();
    long remainingBytes = strideBytes / 2;
    for (int node = 0; node < keys.length; node++) {
      long hash = INTEGERS.hashId((long) range << Integer.SIZE | node);
      keys[node] = keys[node] << TIE_BITS | hash >>> (Long.SIZE - TIE_BITS);
      remainingBytes -= node < sourceBytes.length ? sourceBytes[node] : DANGLING_VERTEX_BYTES;
      for (; remainingBytes < 0; remainingBytes += strideBytes) {
        sample.add(keys[node]);
      }
    }
    RangePhase.storeLongs(keys, context, Output.KEYS);
    return new KeySample(strideBytes, sample.toLongArray());
  }

  /** Returns the summary for {@link KeyRanges#selectRanges}. */
  byte[] encode(long localEdgeCount, long testedEdgeCount) {
    return new PieceWriter()
        .writeNumber(localEdgeCount)
        .writeNumber(testedEdgeCount)
        .writeNumber(strideBytes)
        .writeLongArray(keys)
        .toByteArray();
  }
}
