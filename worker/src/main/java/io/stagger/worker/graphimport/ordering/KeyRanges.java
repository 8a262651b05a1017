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

/**
 * The splitters of the sort keys.
 *
 * @param locality the share of the tested edges that are local, minus the probability that two
 *     random vertices are in one cluster. A cluster that has swallowed the graph thus counts as
 *     none.
 */
record KeyRanges(double locality, long[] splitters) {
  /**
   * Returns one range for each of the {@code summaries} of {@link KeySample#encode}.
   *
   * @param subclusterBits the low bits in which the keys of one cluster differ, before their ties
   */
  static KeyRanges selectRanges(List<byte[]> summaries, int subclusterBits) {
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
    long[] sortedKeys = Permutations.gatherLongs(keys.elements(), order);
    double[] sortedWeights = Arrays.stream(order).mapToDouble(weights::getDouble).toArray();
    return new KeyRanges(
        (double) localEdgeCount / Math.max(1, testedEdgeCount)
            - sumSquaredShares(sortedKeys, KeySample.TIE_BITS + subclusterBits),
        IdRanges.selectSplitters(sortedKeys, sortedWeights, summaries.size()));
  }

  static KeyRanges decode(byte[] bytes) {
    PieceReader reader = new PieceReader(bytes);
    return new KeyRanges(Double.longBitsToDouble(reader.readNumber()), reader.readLongArray());
  }

  byte[] encode() {
    return new PieceWriter()
        .writeNumber(Double.doubleToLongBits(locality))
        .writeLongArray(splitters)
        .toByteArray();
  }

  private static double sumSquaredShares(long[] sortedKeys, int shift) {
    double sum = 0;
    for (int start = 0, end = 1; end <= sortedKeys.length; end++) {
      if (end == sortedKeys.length || (sortedKeys[end] ^ sortedKeys[start]) >>> shift != 0) {
        double share = (double) (end - start) / sortedKeys.length;
        sum += share * share;
        start = end;
      }
    }
    return sum;
  }
}
