package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;

/** One partition's side of the seeding that {@link SeedSelector} describes. */
final class SeedSampler {
  private final PointPartition partition;
  private final JobContext context;
  private final PartitionLabels labels;
  private RowTable sums = new RowTable();

  /** Each row's squared distance to the nearest of the first {@link #seedCount} centroids. */
  private double[] weights = new double[0];

  private int seedCount;

  SeedSampler(PointPartition partition, JobContext context, PartitionLabels labels) {
    this.partition = partition;
    this.context = context;
    this.labels = labels;
  }

  RowTable getSums() {
    return sums;
  }

  void mapModel(KMeansModel.Seeding model) {
    sums = new RowTable();
    Centroids seeds = model.index().centroids;
    if (seeds.getCount() == 0) {
      long row = SeedSelector.chooseFirstRow(context) - partition.firstRow();
      if (row >= 0 && row < partition.rowCount()) {
        addCandidate((int) row, 1);
      }
      return;
    }
    if (seeds.getCount() != seedCount) {
      labels.updateWithoutPruning(model.index());
      weights = labels.computeSquaredDistances(seeds);
      seedCount = seeds.getCount();
    }
    if (model.inertia() == 0) {
      sums.putRow(KMeansMapper.INERTIA_KEY, context.sumDistances(weights));
      return;
    }
    double horizon = SeedSelector.computeHorizon(model, context);
    long roundSeed = SeedSelector.computeRoundSeed(context, seedCount);
    for (int row = 0; row < weights.length; row++) {
      long rowIndex = partition.firstRow() + row;
      if (SeedSelector.createRandom(roundSeed, rowIndex).nextExponential()
          < horizon * weights[row]) {
        addCandidate(row, weights[row]);
      }
    }
  }

  private void addCandidate(int row, double weight) {
    float[] point = new float[partition.dimensionCount()];
    partition.copyRow(row, point, 0);
    sums.putRow(partition.firstRow() + row, SeedSelector.encodeCandidate(point, weight));
  }
}
