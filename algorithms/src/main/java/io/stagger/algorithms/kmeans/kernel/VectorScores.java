package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ADDRESS_MASK;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.MEMORY;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ORDER;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The loops of a {@link ScoreBatch} around the multiplication.
 *
 * <p>Let x' and c' be the encoded forms of x and c. Then x.c - x'.c' = (x - x').c + x'.(c - c'), so
 * by Cauchy-Schwarz a score's error is at most {@code e = 2 (R |c| + X r)}. R and X are the point's
 * residual and norm, or for a gap the group's largest, and r is the centroid's residual. Residuals
 * include all roundings; see {@link PanelEncoder}.
 */
final class VectorScores {
  // An upper bound on a score adds these multiples of g X^2 and of g |c|^2. The computed |c|^2 is a
  // lower bound by up to 3g. The rest exceeds twice the error of a float32 distance, (d/4 + 48) u
  // (X + |c|)^2, so the candidates include the nearest centroid by that or by the float64 rule.
  private static final float POINT_MARGIN = 1.5f;
  private static final float CENTROID_MARGIN = 5.5f;

  private VectorScores() {}

  /**
   * Appends the multiplied rows in {@code rowMask} to the candidates, and lowers the thresholds.
   */
  static void addCandidates(
      ScoreBatch batch, Panel panel, EncodedCentroids centroids, int fromIndex, long rowMask) {
    float pointMargin = POINT_MARGIN * centroids.roundingMargin * panel.maxNorm * panel.maxNorm;
    float centroidMargin = CENTROID_MARGIN * centroids.roundingMargin;
    int count = batch.candidateCount;
    for (long mask = rowMask; mask != 0; mask &= mask - 1) {
      int row = Long.numberOfTrailingZeros(mask);
      int centroid = batch.rows.selected[fromIndex + row];
      long address = (batch.rows.productAddress + row * ROW_BYTES) & ADDRESS_MASK;
      float norm = centroids.norms[centroid];
      FloatVector doubleNorm = FloatVector.broadcast(FLOATS, 2 * norm);
      FloatVector doubleResidual = FloatVector.broadcast(FLOATS, 2 * centroids.residuals[centroid]);
      FloatVector factor = FloatVector.broadcast(FLOATS, centroids.factors[centroid]);
      FloatVector squaredNorm = FloatVector.broadcast(FLOATS, centroids.squaredNorms[centroid]);
      FloatVector margin =
          FloatVector.broadcast(FLOATS, centroidMargin * norm * norm + pointMargin);
      for (int column = 0; column < WIDTH; column += LANES) {
        FloatVector errors =
            FloatVector.fromArray(FLOATS, panel.residuals, column)
                .mul(doubleNorm)
                .add(FloatVector.fromArray(FLOATS, panel.norms, column).mul(doubleResidual));
        FloatVector scores =
            FloatVector.fromArray(FLOATS, panel.scales, column)
                .mul(
                    IntVector.fromMemorySegment(
                            INTS, MEMORY, address + (long) column * Integer.BYTES, ORDER)
                        .convert(VectorOperators.I2F, 0))
                .add(FloatVector.fromArray(FLOATS, panel.offsets, column))
                .mul(factor)
                .add(squaredNorm);
        FloatVector upper = scores.add(errors).add(margin);
        FloatVector thresholds = FloatVector.fromArray(FLOATS, batch.thresholds, column);
        upper
            .blend(thresholds, upper.compare(VectorOperators.GT, thresholds))
            .intoArray(batch.thresholds, column);
        scores.sub(errors).intoArray(batch.candidateScores, count * WIDTH + column);
      }
      batch.candidates[count] = centroid;
      count += centroids.isDuplicate[centroid] ? 0 : 1;
    }
    batch.candidateCount = count;
  }

  /**
   * Narrows the scores of the candidates at {@code indexes}, and moves them to the end of the list.
   * With the encoded remainders x" and c", the error of x'.c' + x".c' + x'.c" is (x - x' - x").c' +
   * x'.(c - c' - c") + (x - x').(c - c').
   */
  static void refineScores(
      ScoreBatch batch,
      RowBatch rows,
      Panel panel,
      Panel remainder,
      EncodedCentroids centroids,
      int[] indexes,
      int count) {
    float pointMargin = POINT_MARGIN * centroids.roundingMargin * panel.maxNorm * panel.maxNorm;
    float centroidMargin = CENTROID_MARGIN * centroids.roundingMargin;
    float[] lowerBounds = batch.candidateScores;
    for (int column = 0; column < WIDTH; column += LANES) {
      FloatVector offsets = FloatVector.fromArray(FLOATS, panel.offsets, column);
      FloatVector scales = FloatVector.fromArray(FLOATS, panel.scales, column);
      FloatVector remainderOffsets = FloatVector.fromArray(FLOATS, remainder.offsets, column);
      FloatVector remainderScales = FloatVector.fromArray(FLOATS, remainder.scales, column);
      FloatVector thresholds = FloatVector.fromArray(FLOATS, batch.thresholds, column);
      FloatVector norms = FloatVector.fromArray(FLOATS, panel.norms, column).mul(2);
      FloatVector residuals = FloatVector.fromArray(FLOATS, panel.residuals, column).mul(2);
      FloatVector remainderResiduals =
          FloatVector.fromArray(FLOATS, remainder.residuals, column).mul(2);
      long address = (rows.productAddress + (long) column * Integer.BYTES) & ADDRESS_MASK;
      long remainderAddress =
          (rows.remainderProductAddress + (long) column * Integer.BYTES) & ADDRESS_MASK;
      for (int row = 0; row < count; row++) {
        int centroid = batch.candidates[batch.candidateCount + row];
        float norm = centroids.norms[centroid];
        float residual = centroids.residuals[centroid];
        FloatVector pointTerms =
            remainderScales
                .mul(
                    IntVector.fromMemorySegment(
                            INTS, MEMORY, remainderAddress + row * ROW_BYTES, ORDER)
                        .convert(VectorOperators.I2F, 0))
                .add(remainderOffsets)
                .mul(centroids.factors[centroid]);
        FloatVector centroidTerms =
            scales
                .mul(
                    IntVector.fromMemorySegment(INTS, MEMORY, address + row * ROW_BYTES, ORDER)
                        .convert(VectorOperators.I2F, 0))
                .add(offsets)
                .mul(centroids.remainderFactors[centroid]);
        FloatVector scores =
            residuals
                .mul(norm)
                .add(norms.mul(residual))
                .add(pointTerms.add(centroidTerms))
                .add(FloatVector.fromArray(FLOATS, lowerBounds, indexes[row] * WIDTH + column));
        FloatVector errors =
            remainderResiduals
                .mul(norm)
                .add(norms.mul(centroids.remainderResiduals[centroid]))
                .add(residuals.mul(residual));
        FloatVector upper = scores.add(errors).add(centroidMargin * norm * norm + pointMargin);
        thresholds = upper.blend(thresholds, upper.compare(VectorOperators.GT, thresholds));
        scores.sub(errors).intoArray(lowerBounds, (batch.candidateCount + row) * WIDTH + column);
      }
      FloatVector.zero(FLOATS).add(thresholds).intoArray(batch.thresholds, column);
    }
  }

  /** Sets the masks and the labels of {@code columns}. Returns those with several candidates. */
  static int matchCandidates(ScoreBatch batch, int columns) {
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
      IntVector.fromArray(INTS, batch.labels, column)
          .blend(labels, VectorMask.fromLong(INTS, columns >>> column))
          .intoArray(batch.labels, column);
    }
    return ambiguousColumns & columns;
  }

  /**
   * Sets {@code limits[offset...]} to the thresholds plus |x|^2, with a margin times {@code sign}
   * for the errors of |x|^2 and of this sum.
   */
  static void addSquaredNorms(
      ScoreBatch batch, Panel panel, int sign, float roundingMargin, float[] limits, int offset) {
    for (int column = 0; column < WIDTH; column += LANES) {
      FloatVector thresholds = FloatVector.fromArray(FLOATS, batch.thresholds, column);
      FloatVector norms = FloatVector.fromArray(FLOATS, panel.norms, column);
      norms
          .mul(norms)
          .mul(sign * 2 * roundingMargin)
          .add(thresholds.abs().mul(sign * 0x1p-21f))
          .add(thresholds.add(FloatVector.fromArray(FLOATS, panel.squaredNorms, column)))
          .intoArray(limits, offset + column);
    }
  }

  /**
   * Returns the largest increase of any of {@code oldValues[oldOffset...]}, with a spare margin of
   * 2^-20.
   */
  static float computeMaxRise(
      float[] oldValues, int oldOffset, float[] newValues, int newOffset, int count) {
    // With their other bits flipped, negative floats compare as integers, which is much faster.
    IntVector ranks = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    for (int column = 0; column < count; column += LANES) {
      IntVector bits =
          FloatVector.fromArray(FLOATS, newValues, newOffset + column)
              .sub(FloatVector.fromArray(FLOATS, oldValues, oldOffset + column))
              .reinterpretAsInts();
      ranks =
          bits.lanewise(VectorOperators.ASHR, 31)
              .lanewise(VectorOperators.LSHR, 1)
              .lanewise(VectorOperators.XOR, bits)
              .max(ranks);
    }
    int rank = IntVector.zero(INTS).or(ranks).reduceLanes(VectorOperators.MAX);
    float rise = Float.intBitsToFloat(rank ^ (rank >> 31 >>> 1));
    return rise + 0x1p-19f * Math.abs(rise);
  }
}
