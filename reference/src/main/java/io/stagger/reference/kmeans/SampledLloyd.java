package io.stagger.reference.kmeans;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The reference of {@code --sample-per-cluster}. */
public final class SampledLloyd {
  private static final long STREAM = 0x73616d706c65L;

  private SampledLloyd() {}

  /** Runs {@link LloydReference} on the sample, and then labels all {@code points}. */
  public static LloydReference.Clustering computeClustering(
      float[][] points,
      float[][] initialCentroids,
      int maxRounds,
      ReferenceMetric metric,
      long samplePerCluster,
      long seed) {
    int sampleCount = (int) Math.min(points.length, samplePerCluster * initialCentroids.length);
    LloydReference.Clustering trained =
        LloydReference.computeClustering(
            selectSample(points, sampleCount, seed), initialCentroids, maxRounds, metric);
    int[] labels = new ExhaustiveSearch(trained.centroids()).computeLabels(points);
    return new LloydReference.Clustering(trained.centroids(), labels, trained.roundCount());
  }

  /** Draws one row from each of {@code sampleCount} runs of nearly equal length. */
  public static float[][] selectSample(float[][] points, int sampleCount, long seed) {
    long stream = new SplittableRandom(seed ^ STREAM).nextLong();
    float[][] sample = new float[sampleCount][];
    Arrays.setAll(
        sample,
        index -> {
          long start = (long) index * points.length / sampleCount;
          long end = (index + 1L) * points.length / sampleCount;
          return points[(int) new SplittableRandom(stream + index).nextLong(start, end)];
        });
    return sample;
  }
}
