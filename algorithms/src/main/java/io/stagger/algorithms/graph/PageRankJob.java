package io.stagger.algorithms.graph;

import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.LargeGraphJob;
import io.stagger.api.fixedpoint.LargeGraphSummary;
import io.stagger.api.fixedpoint.RoundTotals;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphUnit;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Solves {@code y = Gy} for the Google matrix G. The scale of y is free, so stale inputs need not
 * conserve the total rank. Export divides by {@code sum(y)}.
 */
record PageRankJob(LargeGraphSummary graph, double damping, double tolerance, int roundCount)
    implements LargeGraphJob {
  private static final double UNIT_ROUNDOFF = 0x1p-53;

  /**
   * Exceeds the relative error of the residual for any vertex count. It is a sum of fewer than 2^31
   * non-negative terms in each unit, and then over fewer than 2^31 units, so a term is rounded
   * fewer than 2^32 times.
   */
  private static final double RESIDUAL_ROUNDOFF = 1e-6;

  @Override
  public String getResultName() {
    return "ranks";
  }

  @Override
  public VertexProgram createProgram(GraphUnit unit, Map<String, double[]> vertexValues) {
    return new PageRankProgram(graph, damping, roundCount, unit, vertexValues);
  }

  /** The program chooses the warm start of a new vertex, after it has normalized the others. */
  @Override
  public OptionalDouble findDefaultVertexValue(String name) {
    return OptionalDouble.of(name.equals(PageRank.WARM_START) ? Double.NaN : 0);
  }

  @Override
  public double getIdentity() {
    return 0;
  }

  @Override
  public double combine(double left, double right) {
    return left + right;
  }

  @Override
  public boolean usesWeights() {
    return true;
  }

  /** Ranks depend only on the ratios of a vertex's out-weights. */
  @Override
  public double[] transformWeights(GraphUnit unit, double[] weights) {
    return EdgeWeights.rescaleBySource(unit, weights);
  }

  @Override
  public double measureChange(double value, double nextValue) {
    return Math.abs(nextValue - value);
  }

  /**
   * G contracts vectors that sum to 0 by the damping factor d in the L1 norm. For {@code x = y /
   * sum(y)}, the distance to the fixed point is therefore at most {@code |Gx - x| / (1 - d)}.
   *
   * <p>Every sum has non-negative terms, so its relative error is at most its depth times the unit
   * roundoff. An entry of Gy compounds two such sums: in-edges and out-weights, or total rank and
   * total teleport weight. The normalization adds a third.
   */
  @Override
  public Certificate reduceGlobal(RoundTotals totals) {
    double rankSum = totals.aggregates()[PageRankProgram.RANK_SUM];
    double depth = (double) totals.reductionDepth() + PageRankProgram.ROUNDING_DEPTH;
    double roundingMargin = 3 * depth * UNIT_ROUNDOFF / (1 - damping);
    if (roundCount == 0 && tolerance < 2 * roundingMargin) {
      throw StaggerException.invalidInput(
          "parameter tolerance is %s, but float64 can certify only %.1e with damping %s"
              .formatted(tolerance, 2.2 * roundingMargin, damping));
    }
    double relativeResidual = totals.residual() * (1 + RESIDUAL_ROUNDOFF) / rankSum;
    return new Certificate(relativeResidual / (1 - damping) + roundingMargin, 1 / rankSum);
  }

  @Override
  public double getTolerance() {
    return tolerance;
  }

  @Override
  public boolean isLinear() {
    return true;
  }

  /** The rounding margin holds for non-negative ranks. */
  @Override
  public boolean isValidValue(double value) {
    return value >= 0;
  }

  /** Constant aggregates turn the problem into {@code y = cv + dPy}, and c only sets the scale. */
  @Override
  public boolean acceptsConstantAggregates() {
    return true;
  }

  @Override
  public int getFixedRoundCount() {
    return roundCount;
  }
}
