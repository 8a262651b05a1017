package io.stagger.algorithms.graph;

import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.GraphSummary.ValueStatistics;
import io.stagger.api.fixedpoint.LargeGraphSummary;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphUnit;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** PageRank on one unit. Rank that follows no edge is spread by the teleport vector. */
final class PageRankProgram implements VertexProgram {
  static final int RANK_SUM = 0;
  private static final int DANGLING_SUM = 1;
  private static final int TELEPORT_SUM = 2;

  /** The length at which pairwise summation stops dividing. */
  private static final int SUM_BLOCK_LENGTH = 128;

  /** Bounds the roundings of one term in this class: a block, 24 halvings and a few products. */
  static final int ROUNDING_DEPTH = SUM_BLOCK_LENGTH + 32;

  private final double damping;
  private final double uniformShare;

  /** The damping factor over each vertex's total out-weight, or 0 for a dangling vertex. */
  private final double[] edgeShares;

  private final double @Nullable [] teleport;
  private final double @Nullable [] warmStart;
  private final double teleportSum;
  private double teleportedRank;

  PageRankProgram(
      LargeGraphSummary graph,
      double damping,
      int roundCount,
      GraphUnit unit,
      Map<String, double[]> vertexValues) {
    this.damping = damping;
    uniformShare = 1.0 / graph.vertexCount();
    edgeShares = computeEdgeShares(unit, damping);
    teleport = normalizeValues(graph, vertexValues, PageRank.TELEPORT, 0);
    // A vertex that is new since the warm start gets the rank of a page without in-links.
    double newVertexRank = teleport == null ? (1 - damping) * uniformShare : 0;
    warmStart = normalizeValues(graph, vertexValues, PageRank.WARM_START, newVertexRank);
    if (roundCount == 0 && warmStart != null && teleport != null) {
      // The solution has this lower bound. It keeps the total rank positive when some partitions
      // have been swept and lost ones return to their initial values.
      for (int vertex = 0; vertex < warmStart.length; vertex++) {
        warmStart[vertex] = Math.max(warmStart[vertex], (1 - damping) * teleport[vertex]);
      }
    }
    teleportSum =
        teleport == null ? uniformShare * edgeShares.length : Arrays.stream(teleport).sum();
  }

  private static double @Nullable [] normalizeValues(
      LargeGraphSummary graph,
      Map<String, double[]> vertexValues,
      String name,
      double defaultValue) {
    double[] values = vertexValues.get(name);
    ValueStatistics statistics = graph.vertexValues().get(name);
    if (values == null || statistics == null) {
      return null;
    }
    double sum = statistics.sum();
    return Arrays.stream(values)
        .map(value -> Double.isNaN(value) ? defaultValue : value / sum)
        .toArray();
  }

  private static double[] computeEdgeShares(GraphUnit unit, double damping) {
    double[] weights = unit.readWeights();
    double[] shares =
        weights == null ? new double[unit.getVertexCount()] : sumOutWeights(unit, weights);
    for (int vertex = 0; vertex < shares.length; vertex++) {
      double outWeight = weights == null ? unit.getOutDegree(vertex) : shares[vertex];
      if (outWeight != 0 && !(outWeight >= 1e-200 && outWeight <= 1e200)) {
        // Only a job that delegates to this program can omit PageRankJob.transformWeights.
        throw StaggerException.invalidInput(
            "the out-edge weights of vertex %s sum to %s, expected 0 or 1e-200 to 1e200"
                .formatted(unit.readIds().formatId(vertex), outWeight));
      }
      shares[vertex] = outWeight == 0 ? 0 : damping / outWeight;
    }
    return shares;
  }

  /** Uses Kahan summation, so the rounding error does not grow with the out-degree. */
  private static double[] sumOutWeights(GraphUnit unit, double[] weights) {
    EdgeWeights.checkNonNegative(unit);
    double[] sums = new double[unit.getVertexCount()];
    double[] compensations = new double[sums.length];
    int[] sources = unit.readSources();
    for (int edge = 0; edge < weights.length; edge++) {
      int source = sources[edge];
      double term = weights[edge] - compensations[source];
      double sum = sums[source] + term;
      compensations[source] = (sum - sums[source]) - term;
      sums[source] = sum;
    }
    return sums;
  }

  @Override
  public double getInitialValue(int vertex) {
    return warmStart == null ? getTeleportShare(vertex) : warmStart[vertex];
  }

  @Override
  public double map(int vertex, double value) {
    return value * edgeShares[vertex];
  }

  @Override
  public double update(int vertex, double value, double combined) {
    // A quantized contribution can be negative, and the certificate needs non-negative ranks.
    return Math.abs(teleportedRank * getTeleportShare(vertex) + combined);
  }

  private double getTeleportShare(int vertex) {
    return teleport == null ? uniformShare : teleport[vertex];
  }

  @Override
  public double[] aggregate(double[] values) {
    double[] sums = sumPairwise(values, 0, values.length);
    sums[TELEPORT_SUM] = teleportSum;
    return sums;
  }

  private double[] sumPairwise(double[] values, int from, int to) {
    if (to - from <= SUM_BLOCK_LENGTH) {
      return sumBlock(values, from, to);
    }
    int middle = (from + to) >>> 1;
    double[] sums = sumPairwise(values, from, middle);
    double[] upperSums = sumPairwise(values, middle, to);
    sums[RANK_SUM] += upperSums[RANK_SUM];
    sums[DANGLING_SUM] += upperSums[DANGLING_SUM];
    return sums;
  }

  private double[] sumBlock(double[] values, int from, int to) {
    double rankSum = 0;
    double danglingSum = 0;
    for (int vertex = from; vertex < to; vertex++) {
      // A mask, because a branch on dangling vertices is unpredictable.
      long danglingMask = (Double.doubleToRawLongBits(edgeShares[vertex]) - 1) >> 63;
      rankSum += values[vertex];
      danglingSum +=
          Double.longBitsToDouble(Double.doubleToRawLongBits(values[vertex]) & danglingMask);
    }
    return new double[] {rankSum, danglingSum, 0};
  }

  @Override
  public void setAggregates(double[] aggregates) {
    teleportedRank =
        ((1 - damping) * aggregates[RANK_SUM] + damping * aggregates[DANGLING_SUM])
            / aggregates[TELEPORT_SUM];
  }
}
