package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ADDRESS_MASK;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.VECTOR_BYTES;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The loops of {@link DeferredSurvivors}. They need FMA and compress, and panels of two vectors.
 */
final class VectorSurvivors {
  private VectorSurvivors() {}

  /**
   * Takes the products of a panel's prefixes, and defers {@code survivorRows}. Returns those that
   * it does not defer.
   */
  static long deferRows(ScoreBatch batch, Panel prefix, int fromIndex, long survivorRows) {
    DeferredSurvivors deferred = batch.getDeferred();
    float[] factors = batch.rows.factors;
    float[] bases = batch.rows.bases;
    float[] scores = deferred.scores;
    FloatVector leftOffsets = FloatVector.fromArray(FLOATS, prefix.offsets, 0);
    FloatVector rightOffsets = FloatVector.fromArray(FLOATS, prefix.offsets, LANES);
    FloatVector leftScales = FloatVector.fromArray(FLOATS, prefix.scales, 0);
    FloatVector rightScales = FloatVector.fromArray(FLOATS, prefix.scales, LANES);
    FloatVector leftThresholds = FloatVector.fromArray(FLOATS, batch.thresholds, 0);
    FloatVector rightThresholds = FloatVector.fromArray(FLOATS, batch.thresholds, LANES);
    long firstAddress = batch.rows.productAddress & ADDRESS_MASK;
    int entryCount = deferred.entryCount;
    int scoreCount = deferred.scoreCount;
    long immediateRows = 0;
    for (long rest = survivorRows; rest != 0; rest &= rest - 1) {
      int row = Long.numberOfTrailingZeros(rest);
      long address = firstAddress + row * ROW_BYTES;
      FloatVector factor = FloatVector.broadcast(FLOATS, factors[fromIndex + row]);
      FloatVector base = FloatVector.broadcast(FLOATS, bases[fromIndex + row]);
      FloatVector left =
          leftScales
              .fma(
                  IntVector.fromMemorySegment(INTS, MEMORY, address, ORDER)
                      .convert(VectorOperators.I2F, 0),
                  leftOffsets)
              .fma(factor, base);
      FloatVector right =
          rightScales
              .fma(
                  IntVector.fromMemorySegment(INTS, MEMORY, address + VECTOR_BYTES, ORDER)
                      .convert(VectorOperators.I2F, 0),
                  rightOffsets)
              .fma(factor, base);
      VectorMask<Float> leftSurvivors = left.compare(VectorOperators.LE, leftThresholds);
      VectorMask<Float> rightSurvivors = right.compare(VectorOperators.LE, rightThresholds);
      int leftMask = (int) leftSurvivors.toLong();
      int mask = leftMask | ((int) rightSurvivors.toLong() << LANES);
      FloatVector leftMinima = FloatVector.fromArray(FLOATS, deferred.minScores, 0);
      FloatVector rightMinima = FloatVector.fromArray(FLOATS, deferred.minScores, LANES);
      VectorMask<Float> leftRecords = left.lt(leftMinima);
      VectorMask<Float> rightRecords = right.lt(rightMinima);
      if (leftRecords.or(rightRecords).anyTrue()) {
        leftMinima.blend(left, leftRecords).intoArray(deferred.minScores, 0);
        rightMinima.blend(right, rightRecords).intoArray(deferred.minScores, LANES);
        immediateRows |= 1L << row;
      } else {
        left.compress(leftSurvivors).intoArray(scores, scoreCount);
        right.compress(rightSurvivors).intoArray(scores, scoreCount + Integer.bitCount(leftMask));
        deferred.indexes[entryCount] = fromIndex + row;
        deferred.columnMasks[entryCount] = mask;
        scoreCount += Integer.bitCount(mask);
        entryCount++;
      }
    }
    deferred.entryCount = entryCount;
    deferred.scoreCount = scoreCount;
    return immediateRows;
  }

  /**
   * Empties {@code deferred}, and moves the indexes that survive {@code thresholds} to the start of
   * its array.
   */
  static void filterEntries(DeferredSurvivors deferred, float[] thresholds) {
    int count = 0;
    int scoreIndex = 0;
    for (int entry = 0; entry < deferred.entryCount; entry++) {
      int mask = deferred.columnMasks[entry];
      long survivors = 0;
      for (int column = 0; column < WIDTH; column += LANES) {
        int laneMask = (mask >>> column) & ((1 << LANES) - 1);
        long isBelow =
            FloatVector.fromArray(FLOATS, thresholds, column)
                .compress(VectorMask.fromLong(FLOATS, laneMask))
                .compare(
                    VectorOperators.GE, FloatVector.fromArray(FLOATS, deferred.scores, scoreIndex))
                .toLong();
        survivors |= isBelow & ((1L << Integer.bitCount(laneMask)) - 1);
        scoreIndex += Integer.bitCount(laneMask);
      }
      deferred.indexes[count] = deferred.indexes[entry];
      count += (int) (-survivors >>> (Long.SIZE - 1));
    }
    deferred.entryCount = 0;
    deferred.scoreCount = 0;
    deferred.survivorCount = count;
  }
}
