package io.stagger.worker.graphimport.ordering;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.IdRanges;
import io.stagger.worker.graphimport.pieces.Permutations;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** The splitters of the sort keys, and how many of the tested edges that order keeps local. */
record KeyRanges(long localEdgeCount, long testedEdgeCount, long[] splitters) {
  /** Returns one range for each of the {@code summaries} of {@link KeySample#encode}. */
  static KeyRanges selectRanges(List<byte[]> summaries) {
    long localEdgeCount = 0;
    long testedEdgeCount = 0;
    LongArrayList keys = LongArrayList.of(0);
    DoubleArrayList weights = DoubleArrayList.of(0);
    for (byte[] summary : summaries) {
      PieceReader reader = new PieceReader(summary);
      localEdgeCount += reader.readNumber();
      testedEdgeCount += reader.readNumber();
      double strideBytes = (double) reader.readNumber();
      for (long key : reader.readLongArray()) {
        keys.add(key);
        weights.add(strideBytes);
      }
    }
    int[] order = INTEGERS.computeOrder(keys.elements(), keys.size());
    return new KeyRanges(
        localEdgeCount,
        testedEdgeCount,
        IdRanges.selectSplitters(
            Permutations.gatherLongs(keys.elements(), order),
            Arrays.stream(order).mapToDouble(weights::getDouble).toArray(),
            summaries.size()));
  }

  static KeyRanges decode(byte[] bytes) {
    PieceReader reader = new PieceReader(bytes);
    return new KeyRanges(reader.readNumber(), reader.readNumber(), reader.readLongArray());
  }

  byte[] encode() {
    return new PieceWriter()
        .writeNumber(localEdgeCount)
        .writeNumber(testedEdgeCount)
        .writeLongArray(splitters)
        .toByteArray();
  }

  double getLocalFraction() {
    return (double) localEdgeCount / Math.max(1, testedEdgeCount);
  }
}
