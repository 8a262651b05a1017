package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import java.util.Arrays;
import java.util.List;

/**
 * What the tasks of {@link CollectPhase} or {@link IndexPhase} counted. A task's summary has its
 * five numbers in this order.
 *
 * @param vertexCounts the vertices that each range has numbered in that phase
 * @param textBytes the total length of their string ids
 * @param remoteRowCount the estimated number of rows that the units will send
 * @param rowWork the work of sent and received rows
 * @param storedPageFlags 1 for each range with {@link CollectPhase#PAGES}, and otherwise 0
 */
record RangeTotals(
    int[] vertexCounts, long textBytes, long remoteRowCount, long rowWork, int[] storedPageFlags) {
  static RangeTotals sumSummaries(List<byte[]> summaries) {
    int[] vertexCounts = new int[summaries.size()];
    int[] storedPageFlags = new int[summaries.size()];
    long textBytes = 0;
    long remoteRowCount = 0;
    long rowWork = 0;
    for (int range = 0; range < vertexCounts.length; range++) {
      PieceReader reader = new PieceReader(summaries.get(range));
      vertexCounts[range] = reader.readInt();
      textBytes += reader.readNumber();
      remoteRowCount += reader.readNumber();
      rowWork += reader.readNumber();
      storedPageFlags[range] = reader.readInt();
    }
    return new RangeTotals(vertexCounts, textBytes, remoteRowCount, rowWork, storedPageFlags);
  }

  static RangeTotals decode(byte[] bytes) {
    PieceReader reader = new PieceReader(bytes);
    return new RangeTotals(
        reader.readIntArray(),
        reader.readNumber(),
        reader.readNumber(),
        reader.readNumber(),
        reader.readIntArray());
  }

  byte[] encode() {
    return new PieceWriter()
        .writeIntArray(vertexCounts)
        .writeNumber(textBytes)
        .writeNumber(remoteRowCount)
        .writeNumber(rowWork)
        .writeIntArray(storedPageFlags)
        .toByteArray();
  }

  RangeTotals addTotals(RangeTotals other) {
    int[] sums = new int[vertexCounts.length];
    Arrays.setAll(sums, range -> Math.addExact(vertexCounts[range], other.vertexCounts[range]));
    return new RangeTotals(
        sums,
        textBytes + other.textBytes,
        remoteRowCount + other.remoteRowCount,
        rowWork + other.rowWork,
        storedPageFlags);
  }

  /** Returns the global index of each range's first vertex, followed by the vertex count. */
  long[] computeFirstVertices() {
    long[] firstVertices = new long[vertexCounts.length + 1];
    for (int range = 0; range < vertexCounts.length; range++) {
      firstVertices[range + 1] = firstVertices[range] + vertexCounts[range];
    }
    return firstVertices;
  }
}
