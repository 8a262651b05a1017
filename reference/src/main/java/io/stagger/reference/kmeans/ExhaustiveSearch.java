package io.stagger.reference.kmeans;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds nearest centroids by the reference rule: float64 squared differences, summed in dimension
 * order without FMA, with ties to the lowest index. The innermost loop runs across centroids, so
 * the compiler vectorizes it without reordering any sum.
 */
final class ExhaustiveSearch {
  // One step's centroid coordinates and a batch's distances fit in the L1 cache together.
  private static final int POINTS_PER_BATCH = 8;
  private static final int CENTROIDS_PER_BLOCK = 512;
  private static final int DIMENSIONS_PER_STEP = 4;

  /** Indexed by block, dimension and centroid. Padding dimensions add zero to every distance. */
  private final double[][][] blocks;

  private final int paddedDimensionCount;

  ExhaustiveSearch(float[][] centroids) {
    paddedDimensionCount =
        Math.ceilDiv(centroids[0].length, DIMENSIONS_PER_STEP) * DIMENSIONS_PER_STEP;
    blocks = new double[Math.ceilDiv(centroids.length, CENTROIDS_PER_BLOCK)][][];
    for (int block = 0; block < blocks.length; block++) {
      int first = block * CENTROIDS_PER_BLOCK;
      int count = Math.min(CENTROIDS_PER_BLOCK, centroids.length - first);
      blocks[block] = new double[paddedDimensionCount][count];
      for (int index = 0; index < count; index++) {
        for (int dimension = 0; dimension < centroids[0].length; dimension++) {
          blocks[block][dimension][index] = centroids[first + index][dimension];
        }
      }
    }
  }

  int[] computeLabels(float[][] points) {
    int[] labels = new int[points.length];
    IntStream.range(0, Math.ceilDiv(points.length, POINTS_PER_BATCH))
        .parallel()
        .forEach(batch -> labelBatch(points, batch * POINTS_PER_BATCH, labels));
    return labels;
  }

  private void labelBatch(float[][] points, int firstRow, int[] labels) {
    float[][] batch = new float[Math.min(POINTS_PER_BATCH, points.length - firstRow)][];
    Arrays.setAll(batch, row -> Arrays.copyOf(points[firstRow + row], paddedDimensionCount));
    double[] minDistances = new double[batch.length];
    Arrays.fill(minDistances, Double.POSITIVE_INFINITY);
    for (int block = 0; block < blocks.length; block++) {
      double[][] distances = new double[batch.length][blocks[block][0].length];
      for (int dimension = 0; dimension < paddedDimensionCount; dimension += DIMENSIONS_PER_STEP) {
        for (int row = 0; row < batch.length; row++) {
          addSquaredDifferences(batch[row], blocks[block], dimension, distances[row]);
        }
      }
      for (int row = 0; row < batch.length; row++) {
        for (int index = 0; index < distances[row].length; index++) {
          if (distances[row][index] < minDistances[row]) {
            minDistances[row] = distances[row][index];
            labels[firstRow + row] = block * CENTROIDS_PER_BLOCK + index;
          }
        }
      }
    }
  }

  private static void addSquaredDifferences(
      float[] point, double[][] block, int dimension, double[] distances) {
    double x0 = point[dimension];
    double x1 = point[dimension + 1];
    double x2 = point[dimension + 2];
    double x3 = point[dimension + 3];
    double[] c0 = block[dimension];
    double[] c1 = block[dimension + 1];
    double[] c2 = block[dimension + 2];
    double[] c3 = block[dimension + 3];
    for (int index = 0; index < distances.length; index++) {
      double d0 = x0 - c0[index];
      double d1 = x1 - c1[index];
      double d2 = x2 - c2[index];
      double d3 = x3 - c3[index];
      distances[index] = distances[index] + d0 * d0 + d1 * d1 + d2 * d2 + d3 * d3;
    }
  }
}
