package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Indexes the unclaimed integer ids of one range by their offset from the smallest, if they have
 * few gaps. A response has each id minus its index, which takes no bits between gaps. One thread
 * reuses an instance.
 */
final class DenseIndexer {
  /** The start of each piece in {@link #ids}, then their count. */
  private int[] offsets = IntArrays.EMPTY_ARRAY;

  private long[] ids = LongArrays.EMPTY_ARRAY;
  private long minId;
  private int span;

  /** By offset: 1 plus the received rows of the id, or 0 for a gap. Later, the id's index. */
  private int[] table = IntArrays.EMPTY_ARRAY;

  /** The ids of the range, ascending, and the rows that each receives. */
  record Vertices(long[] ids, int[] receivedCounts) {}

  /** Returns false if the span of the ids exceeds twice the number of {@code requests} for them. */
  boolean tryReadRequests(List<Piece> requests) {
    offsets = IntArrays.grow(offsets, requests.size() + 1);
    minId = Long.MAX_VALUE;
    long maxId = Long.MIN_VALUE;
    for (int piece = 0; piece < requests.size(); piece++) {
      PieceReader reader = new PieceReader(requests.get(piece));
      int end = Math.addExact(offsets[piece], reader.readInt());
      offsets[piece + 1] = end;
      ids = LongArrays.grow(ids, end);
      INTEGERS.readIds(reader, ids, offsets[piece], end);
      minId = Math.min(minId, ids[offsets[piece]]);
      maxId = Math.max(maxId, ids[end - 1]);
    }
    span = (int) (maxId - minId + 1);
    return !requests.isEmpty()
        && Long.compareUnsigned(maxId - minId, 2L * offsets[requests.size()]) < 0;
  }

  /** Answers the {@code requests} of {@link #tryReadRequests} for the ids of {@code range}. */
  Vertices answerRequests(int range, List<Piece> requests, TaskContext context) {
    table = IntArrays.grow(table, span, 0);
    Arrays.fill(table, 0, span, 0);
    for (int piece = 0; piece < requests.size(); piece++) {
      countRequests(
          offsets[piece], offsets[piece + 1], requests.get(piece).task() == range ? 0 : 1);
    }
    Vertices vertices = assignIndexes();
    PieceWriter writer = new PieceWriter();
    for (int piece = 0; piece < requests.size(); piece++) {
      subtractIndexes(offsets[piece], offsets[piece + 1]);
      writer
          .writeNumber(IndexPhase.DENSE_RESPONSE)
          .writeDeltas(ids, offsets[piece], offsets[piece + 1])
          .flushPiece(context, IndexPhase.RESPONSES, requests.get(piece).task());
    }
    return vertices;
  }

  private void countRequests(int from, int to, int rowCount) {
    for (int request = from; request < to; request++) {
      int offset = (int) (ids[request] - minId);
      table[offset] = Math.max(1, table[offset]) + rowCount;
    }
  }

  private Vertices assignIndexes() {
    int count = 0;
    for (int offset = 0; offset < span; offset++) {
      count += -table[offset] >>> 31;
    }
    Vertices vertices = new Vertices(new long[count], new int[count]);
    // The last offset is no gap, so every index is in the arrays.
    for (int offset = 0, index = 0; offset < span; offset++) {
      int entry = table[offset];
      vertices.ids[index] = minId + offset;
      vertices.receivedCounts[index] = entry - 1;
      table[offset] = index;
      index += -entry >>> 31;
    }
    return vertices;
  }

  private void subtractIndexes(int from, int to) {
    for (int request = from; request < to; request++) {
      ids[request] -= table[(int) (ids[request] - minId)];
    }
  }
}
