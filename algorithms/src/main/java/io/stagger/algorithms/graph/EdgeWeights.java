package io.stagger.algorithms.graph;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.GraphUnit;
import java.util.Arrays;

/** Validates and rescales the edge weights of the built-in jobs. */
final class EdgeWeights {
  /** If a source's greatest weight is within these bounds, the inverse of its sum is normal. */
  private static final double MIN_UNSCALED_WEIGHT = 0x1p-64;

  private static final double MAX_UNSCALED_WEIGHT = 0x1p64;

  private EdgeWeights() {}

  /**
   * Returns {@code weights} itself if each source's greatest is 0 or within the bounds. Otherwise
   * returns a copy in which a power of two has moved each source's greatest into [2^-51, 2).
   *
   * <p>The scaling is exact, unless a weight is below 2^-1022 of its source's greatest. Its error
   * is then at most 2^-1075 of that weight, which is negligible beside one rounding of their sum.
   */
  static double[] rescaleBySource(GraphUnit unit, double[] weights) {
    if (!hasExtremeWeight(weights)) {
      return weights;
    }
    checkNonNegative(unit);
    int[] sources = unit.readSources();
    double[] maxWeights = new double[unit.getVertexCount()];
    for (int edge = 0; edge < weights.length; edge++) {
      maxWeights[sources[edge]] = Math.max(maxWeights[sources[edge]], weights[edge]);
    }
    // A tiny weight beside a normal one gains nothing, and a copy costs the space of the block.
    if (!hasExtremeWeight(maxWeights)) {
      return weights;
    }
    double[] scaledWeights = new double[weights.length];
    Arrays.setAll(
        scaledWeights,
        edge -> Math.scalb(weights[edge], -Math.getExponent(maxWeights[sources[edge]])));
    return scaledWeights;
  }

  private static boolean hasExtremeWeight(double[] weights) {
    for (double weight : weights) {
      if (weight > MAX_UNSCALED_WEIGHT || (weight < MIN_UNSCALED_WEIGHT && weight > 0)) {
        return true;
      }
    }
    return false;
  }

  static void checkNonNegative(GraphUnit unit) {
    double[] weights = unit.readWeights();
    for (int edge = 0; weights != null && edge < weights.length; edge++) {
      if (!(weights[edge] >= 0 && Double.isFinite(weights[edge]))) {
        throw StaggerException.invalidInput(
            "edge weights must be finite and non-negative, but an edge from vertex %s has weight %s"
                .formatted(unit.readIds().formatId(unit.readSources()[edge]), weights[edge]));
      }
    }
  }
}
