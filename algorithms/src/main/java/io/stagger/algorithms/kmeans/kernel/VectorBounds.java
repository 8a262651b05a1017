package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HAS_COMPRESS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.INTS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ROUNDING_OFFSET;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.ROUNDING_OFFSET_BITS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.SHORTS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Tests and renews {@link PanelBounds}. Both use the same float32 value of X D - |c|^2 + G. */
final class VectorBounds {
  private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

  private VectorBounds() {}

  /** Selects the centroids whose bound fails in {@code batch}, and returns their count. */
  static int selectCentroids(
      ScoreBatch batch,
      Panel panel,
      EncodedCentroids centroids,
      PanelBounds bounds,
      float[] drifts) {
    int count = findFailures(batch, panel, centroids, bounds, drifts);
    return HAS_COMPRESS ? count : listFailures(batch, panel, centroids);
  }

  /**
   * Sets the failure masks. With {@link VectorShapes#HAS_COMPRESS}, also selects and counts the
   * failures.
   */
  private static int findFailures(
      ScoreBatch batch,
      Panel panel,
      EncodedCentroids centroids,
      PanelBounds bounds,
      float[] drifts) {
    short[] levels = bounds.levels;
    FloatVector norms = FloatVector.broadcast(FLOATS, panel.maxNorm);
    FloatVector doubleResidual = FloatVector.broadcast(FLOATS, 2 * panel.maxResidual);
    FloatVector doubleNorm = FloatVector.broadcast(FLOATS, 2 * panel.maxNorm);
    FloatVector growth = FloatVector.broadcast(FLOATS, bounds.growth);
    FloatVector inverseStep = FloatVector.broadcast(FLOATS, bounds.inverseStep);
    int count = 0;
    for (int vector = 0; vector < levels.length / LANES; vector++) {
      int first = vector * LANES;
      FloatVector squaredNorms = FloatVector.fromArray(FLOATS, centroids.squaredNorms, first);
      VectorMask<Integer> failures =
          FloatVector.fromArray(FLOATS, drifts, first)
              .mul(norms)
              .sub(squaredNorms)
              .add(growth)
              .mul(inverseStep)
              .add(ROUNDING_OFFSET)
              .reinterpretAsInts()
              .max(PanelBounds.MIN_LEVEL_BITS)
              .min(PanelBounds.MAX_LEVEL_BITS)
              .sub(ROUNDING_OFFSET_BITS)
              .compare(
                  VectorOperators.GE,
                  ShortVector.fromArray(SHORTS, levels, first)
                      .convertShape(VectorOperators.S2I, INTS, 0));
      int mask = (int) failures.toLong();
      batch.failureMasks[vector] = mask;
      if (HAS_COMPRESS) {
        FloatVector errors =
            FloatVector.fromArray(FLOATS, centroids.norms, first)
                .mul(doubleResidual)
                .add(FloatVector.fromArray(FLOATS, centroids.residuals, first).mul(doubleNorm));
        squaredNorms.sub(errors).compress(failures.cast(FLOATS)).intoArray(batch.bases, count);
        FloatVector.fromArray(FLOATS, centroids.factors, first)
            .compress(failures.cast(FLOATS))
            .intoArray(batch.factors, count);
        LANE_INDEXES.add(first).compress(failures).intoArray(batch.selected, count);
        count += Integer.bitCount(mask);
      }
    }
    return count;
  }

  private static int listFailures(ScoreBatch batch, Panel panel, EncodedCentroids centroids) {
    int count = 0;
    for (int vector = 0; vector < centroids.factors.length / LANES; vector++) {
      for (int mask = batch.failureMasks[vector]; mask != 0; mask &= mask - 1) {
        int centroid = vector * LANES + Integer.numberOfTrailingZeros(mask);
        batch.bases[count] =
            centroids.squaredNorms[centroid] - centroids.computeError(centroid, panel);
        batch.factors[count] = centroids.factors[centroid];
        batch.selected[count++] = centroid;
      }
    }
    return count;
  }

  /** Converts the gap of each selected centroid to its level. */
  static void storeGaps(
      ScoreBatch batch,
      Panel panel,
      EncodedCentroids centroids,
      PanelBounds bounds,
      float[] drifts,
      int selectedCount) {
    if (HAS_COMPRESS) {
      expandGaps(batch, panel.maxNorm, centroids.squaredNorms, bounds, drifts);
      return;
    }
    for (int index = 0; index < selectedCount; index++) {
      int centroid = batch.selected[index];
      float offset =
          panel.maxNorm * drifts[centroid] - centroids.squaredNorms[centroid] + bounds.growth;
      float level = (offset + Float.intBitsToFloat(batch.gapBits[index])) * bounds.inverseStep;
      int bits =
          Float.floatToRawIntBits(level + (ROUNDING_OFFSET - 1)) | (batch.gapBits[index] >> 31);
      bounds.levels[centroid] =
          (short) Math.clamp(bits, PanelBounds.MIN_LEVEL_BITS, PanelBounds.MAX_LEVEL_BITS);
    }
  }

  private static void expandGaps(
      ScoreBatch batch, float maxNorm, float[] squaredNorms, PanelBounds bounds, float[] drifts) {
    short[] levels = bounds.levels;
    FloatVector norms = FloatVector.broadcast(FLOATS, maxNorm);
    FloatVector growth = FloatVector.broadcast(FLOATS, bounds.growth);
    FloatVector inverseStep = FloatVector.broadcast(FLOATS, bounds.inverseStep);
    int count = 0;
    for (int vector = 0; vector < levels.length / LANES; vector++) {
      int first = vector * LANES;
      int mask = batch.failureMasks[vector];
      VectorMask<Integer> failures = VectorMask.fromLong(INTS, mask);
      IntVector gapBits = IntVector.fromArray(INTS, batch.gapBits, count).expand(failures);
      IntVector newLevels =
          FloatVector.fromArray(FLOATS, drifts, first)
              .mul(norms)
              .sub(FloatVector.fromArray(FLOATS, squaredNorms, first))
              .add(growth)
              .add(gapBits.reinterpretAsFloats())
              .mul(inverseStep)
              .add(ROUNDING_OFFSET - 1)
              .reinterpretAsInts()
              .or(gapBits.lanewise(VectorOperators.ASHR, 31))
              .max(PanelBounds.MIN_LEVEL_BITS)
              .min(PanelBounds.MAX_LEVEL_BITS);
      ShortVector.fromArray(SHORTS, levels, first)
          .blend(newLevels.convertShape(VectorOperators.I2S, SHORTS, 0), failures.cast(SHORTS))
          .intoArray(levels, first);
      count += Integer.bitCount(mask);
    }
  }
}
