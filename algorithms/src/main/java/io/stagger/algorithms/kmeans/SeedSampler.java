package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.search.PartitionSearch;
import io.stagger.api.exact.RowTable;

/** One partition's side of the seeding that {@link SeedSelector} describes. */
final class SeedSampler {
  private final PointRows points;
  private final long firstRow;
  private final JobContext context;
  private RowTable sums = new RowTable();

  /** Each row's squared distance to the nearest of the first {@link #seedCount} centroids. */
  private double[] weights = new double[0];

  private int seedCount;

  SeedSampler(PointRows points, long firstRow, JobContext context) {
    this.points = points;
    this.firstRow = firstRow;
    this.context = context;
  }

  RowTable getSums() {
    return sums;
  }

  void mapModel(KMeansModel.Seeding model) {
    sums = new RowTable();
    Centroids seeds = model.centroids();
    if (seeds.getCount() == 0) {
      long row = SeedSelector.chooseFirstRow(context) - firstRow;
      if (row >= 0 && row < points.getRowCount()) {
        addCandidate((int) row, 1);
      }
      return;
    }
    if (seeds.getCount() != seedCount) {
      int[] labels =
          PartitionSearch.findLabelsOnce(points, context.seedingSearch, seeds.getCount(), seeds);
      weights = seeds.computeSquaredDistances(points, labels);
      seedCount = seeds.getCount();
    }
    double inertia = model.inertia() == 0 ? addInertia() : model.inertia();
    double horizon = SeedSelector.computeHorizon(seedCount, inertia, context);
    long roundSeed = SeedSelector.computeRoundSeed(context, seedCount);
    for (int row = 0; row < weights.length; row++) {
      long rowIndex = firstRow + row;
      if (SeedSelector.createRandom(roundSeed, rowIndex).nextExponential()
          < horizon * weights[row]) {
        addCandidate(row, weights[row]);
      }
    }
  }

  /** Adds this partition's inertia to the sums. Returns the total inertia that it assumes. */
  private double addInertia() {
    long[] sum = context.sumDistances(weights);
    sums.putRow(KMeansMapper.INERTIA_KEY, sum);
    double meanWeight = context.inertiaFormat.getSum(sum, 0) / Math.max(1, weights.length);
    long key = SeedSelector.encodeAssumedInertia(meanWeight * context.sample.sampleCount());
    sums.putRow(key, new long[] {1});
    return SeedSelector.decodeAssumedInertia(key);
  }

  private void addCandidate(int row, double weight) {
    float[] point = new float[context.dataset.dimensionCount()];
    points.copyStoredRow(row, point, 0);
    sums.putRow(firstRow + row, SeedCandidate.encodeSums(point, weight));
  }
}
