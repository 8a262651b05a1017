package io.stagger.reference.kmeans;

import static io.stagger.api.StaggerException.invalidInput;

import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Selects the rows and the clusters to check, identically on every machine. Both samples are
 * stratified: they have one random element from each of that many equal ranges.
 *
 * @param rowCount that of the whole input
 * @param labelCount the most rows whose nearest centroid is computed
 * @param meanCount the most clusters whose mean is computed
 */
public record SamplePlan(
    long rowCount, ReferenceMetric metric, int labelCount, int meanCount, long seed) {
  public SamplePlan {
    if (rowCount < 1 || labelCount < 1 || meanCount < 1) {
      throw invalidInput(
          "the counts of rows, sampled labels and sampled means must be positive, but are %d, %d and %d"
              .formatted(rowCount, labelCount, meanCount));
    }
  }

  /** Returns the sampled rows in ascending order. */
  public long[] selectRows() {
    return selectIndexes(rowCount, labelCount, new SplittableRandom(seed)).toArray();
  }

  /** Returns the sampled clusters in ascending order. */
  public int[] selectClusters(int clusterCount) {
    return selectIndexes(clusterCount, meanCount, new SplittableRandom(seed).split())
        .mapToInt(Math::toIntExact)
        .toArray();
  }

  private static LongStream selectIndexes(long size, int maxCount, SplittableRandom random) {
    long count = Math.min(size, maxCount);
    return LongStream.range(0, count)
        .map(range ->
            random.nextLong(
                Math.multiplyExact(size, range) / count,
                Math.multiplyExact(size, range + 1) / count));
  }
}
