package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.EncodedCentroids.DOUBLE_NORM;
import static io.stagger.algorithms.kmeans.kernel.EncodedCentroids.DOUBLE_RESIDUAL;
import static io.stagger.algorithms.kmeans.kernel.EncodedCentroids.FACTOR;
import static io.stagger.algorithms.kmeans.kernel.EncodedCentroids.SQUARED_NORM;
import static io.stagger.algorithms.kmeans.kernel.EncodedCentroids.TERM_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HAS_COMPRESS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ROUNDING_OFFSET;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ROUNDING_OFFSET_BITS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.SHORTS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The loops of a {@link ScoreBatch} around the multiplication.
 *
 * <p>Let x' and c' be the encoded forms of x and c. Then x.c - x'.c' = (x - x').c + x'.(c - c'), so
 * by Cauchy-Schwarz a score's error is at most {@code e = 2 (R |c| + X r)}. R and X are the panel's
 * largest residual and norm, and r is the centroid's residual. Residuals include all roundings; see
 * {@link PanelEncoder}.
 */
final class VectorScores {
  /**
   * Times X^2, exceeds the rounding error of the float64 rule that the margin of |c|^2 does not.
   */
  private static final float REFERENCE_MARGIN = 0x1p-35f;

  private static final long ROW_BYTES = (long) WIDTH * Integer.BYTES;
  private static final int VECTOR_BYTES = LANES * Integer.BYTES;
  private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

  private VectorScores() {}

  /** Lists the centroids whose bound fails in {@code selected}, and returns their count. */
  static int selectCentroids(
      PanelBounds bounds, float maxNorm, float[] drifts, float[] squaredNorms, int[] selected) {
    short[] levels = bounds.levels;
    FloatVector norms = FloatVector.broadcast(FLOATS, maxNorm);
    FloatVector growth = FloatVector.broadcast(FLOATS, bounds.growth);
    FloatVector inverseStep = FloatVector.broadcast(FLOATS, bounds.inverseStep);
    int count = 0;
    for (int first = 0; first < levels.length; first += LANES) {
      IntVector limits =
          FloatVector.fromArray(FLOATS, drifts, first)
              .mul(norms)
              .sub(FloatVector.fromArray(FLOATS, squaredNorms, first))
              .add(growth)
              .mul(inverseStep)
              .add(ROUNDING_OFFSET)
              .reinterpretAsInts()
              .max(PanelBounds.MIN_LEVEL_BITS)
              .min(PanelBounds.MAX_LEVEL_BITS)
              .sub(ROUNDING_OFFSET_BITS);
      VectorMask<Integer> failures =
          limits.compare(
              VectorOperators.GE,
              ShortVector.fromArray(SHORTS, levels, first)
                  .convertShape(VectorOperators.S2I, INTS, 0));
      if (HAS_COMPRESS) {
        LANE_INDEXES.add(first).compress(failures).intoArray(selected, count);
        count += failures.trueCount();
      } else {
        for (long bits = failures.toLong(); bits != 0; bits &= bits - 1) {
          selected[count++] = first + Long.numberOfTrailingZeros(bits);
        }
      }
    }
    return count;
  }

  /**
   * Sets {@link ScoreBatch#gapBits}. A minimum of bits is several times faster than one of floats.
   */
  static void computeGaps(
      ScoreBatch batch, Panel panel, float[] terms, int fromIndex, int rowCount) {
    int[] selected = batch.selected;
    int[] gapBits = batch.gapBits;
    float maxResidual = panel.maxResidual;
    float maxNorm = panel.maxNorm;
    for (int left = 0; left < WIDTH; left += 2 * LANES) {
      int right = left + LANES;
      IntVector leftOffsets = IntVector.fromArray(INTS, panel.offsets, left);
      IntVector rightOffsets = IntVector.fromArray(INTS, panel.offsets, right);
      FloatVector leftScales = FloatVector.fromArray(FLOATS, panel.scales, left);
      FloatVector rightScales = FloatVector.fromArray(FLOATS, panel.scales, right);
      FloatVector leftThresholds = FloatVector.fromArray(FLOATS, batch.thresholds, left);
      FloatVector rightThresholds = FloatVector.fromArray(FLOATS, batch.thresholds, right);
      long address = batch.productAddress + (long) left * Integer.BYTES;
      for (int row = 0; row < rowCount; row++, address += ROW_BYTES) {
        int term = selected[fromIndex + row] * TERM_COUNT;
        FloatVector factor = FloatVector.broadcast(FLOATS, terms[term + FACTOR]);
        float error =
            maxResidual * terms[term + DOUBLE_NORM] + maxNorm * terms[term + DOUBLE_RESIDUAL];
        FloatVector base = FloatVector.broadcast(FLOATS, terms[term + SQUARED_NORM] - error);
        IntVector leftGaps =
            leftScales
                .mul(
                    IntVector.fromMemorySegment(INTS, MEMORY, address, ORDER)
                        .sub(leftOffsets)
                        .convert(VectorOperators.I2F, 0))
                .mul(factor)
                .add(base)
                .sub(leftThresholds)
                .reinterpretAsInts();
        IntVector rightGaps =
            rightScales
                .mul(
                    IntVector.fromMemorySegment(INTS, MEMORY, address + VECTOR_BYTES, ORDER)
                        .sub(rightOffsets)
                        .convert(VectorOperators.I2F, 0))
                .mul(factor)
                .add(base)
                .sub(rightThresholds)
                .reinterpretAsInts();
        int bits = leftGaps.min(rightGaps).reduceLanes(VectorOperators.MIN);
        gapBits[row] = left == 0 ? bits : Math.min(bits, gapBits[row]);
      }
    }
  }

  /**
   * Appends {@code count} of the multiplied {@code rows} to the candidates, and lowers the
   * thresholds.
   */
  static void addCandidates(
      ScoreBatch batch,
      Panel panel,
      EncodedCentroids centroids,
      int fromIndex,
      int[] rows,
      int count) {
    float[] terms = centroids.terms;
    float referenceError = REFERENCE_MARGIN * panel.maxNorm * panel.maxNorm;
    for (int column = 0; column < WIDTH; column += LANES) {
      IntVector offsets = IntVector.fromArray(INTS, panel.offsets, column);
      FloatVector scales = FloatVector.fromArray(FLOATS, panel.scales, column);
      FloatVector thresholds = FloatVector.fromArray(FLOATS, batch.thresholds, column);
      long address = batch.productAddress + (long) column * Integer.BYTES;
      for (int index = 0; index < count; index++) {
        int centroid = batch.selected[fromIndex + rows[index]];
        int term = centroid * TERM_COUNT;
        float doubleNorm = terms[term + DOUBLE_NORM];
        float error =
            panel.maxResidual * doubleNorm + panel.maxNorm * terms[term + DOUBLE_RESIDUAL];
        FloatVector lower =
            scales
                .mul(
                    IntVector.fromMemorySegment(
                            INTS, MEMORY, address + rows[index] * ROW_BYTES, ORDER)
                        .sub(offsets)
                        .convert(VectorOperators.I2F, 0))
                .mul(terms[term + FACTOR])
                .add(terms[term + SQUARED_NORM] - error);
        FloatVector upper =
            lower.add(
                2 * error + centroids.roundingMargin * doubleNorm * doubleNorm + referenceError);
        thresholds = upper.blend(thresholds, upper.compare(VectorOperators.GT, thresholds));
        lower.intoArray(batch.candidateScores, (batch.candidateCount + index) * WIDTH + column);
        batch.candidates[batch.candidateCount + index] = centroid;
      }
      thresholds.intoArray(batch.thresholds, column);
    }
    batch.candidateCount += count;
  }

  /** Implements {@link ScoreBatch#findAmbiguousColumns}. */
  static int matchCandidates(ScoreBatch batch) {
    int matchedColumns = 0;
    int ambiguousColumns = 0;
    for (int column = 0; column < WIDTH; column += LANES) {
      FloatVector thresholds = FloatVector.fromArray(FLOATS, batch.thresholds, column);
      IntVector labels = IntVector.zero(INTS);
      for (int index = 0; index < batch.candidateCount; index++) {
        VectorMask<Float> matches =
            FloatVector.fromArray(FLOATS, batch.candidateScores, index * WIDTH + column)
                .compare(VectorOperators.LE, thresholds);
        labels =
            IntVector.zero(INTS)
                .blend(IntVector.broadcast(INTS, batch.candidates[index]), matches.cast(INTS))
                .max(labels);
        int mask = (int) matches.toLong() << column;
        ambiguousColumns |= matchedColumns & mask;
        matchedColumns |= mask;
        batch.candidateMasks[index] = column == 0 ? mask : mask | batch.candidateMasks[index];
      }
      labels.intoArray(batch.labels, column);
    }
    return ambiguousColumns;
  }

  static float computeMaxRise(float[] oldValues, float[] newValues) {
    FloatVector rises = FloatVector.broadcast(FLOATS, Float.NEGATIVE_INFINITY);
    for (int column = 0; column < WIDTH; column += LANES) {
      rises =
          FloatVector.fromArray(FLOATS, newValues, column)
              .sub(FloatVector.fromArray(FLOATS, oldValues, column))
              .max(rises);
    }
    return rises.reduceLanes(VectorOperators.MAX);
  }
}
