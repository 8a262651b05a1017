package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.search.PartitionSearch;
import io.stagger.algorithms.kmeans.search.SeedSearch;
import io.stagger.api.exact.RowTable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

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
    context.budget.reserveState(this, (long) Double.BYTES * points.getRowCount());
  }

  RowTable getSums() {
    return sums;
  }

  void mapModel(KMeansModel.Seeding model) {
    sums = new RowTable();
    Centroids seeds = model.centroids();
    if (!model.isSampling()) {
      addAcceptedRows(model.progress().decision().acceptedRows());
      return;
    }
    if (seeds.getCount() != seedCount) {
      int[] labels =
          PartitionSearch.findLabelsOnce(points, context.seedingSearch, seeds.getCount(), seeds);
      weights = seeds.computeSquaredDistances(points, labels);
      seedCount = seeds.getCount();
    }
    double assumedInertia = addInertia();
    double inertia = model.getInertia() == 0 ? assumedInertia : model.getInertia();
    long roundSeed = SeedSelector.computeRoundSeed(context, seedCount);
    double horizon = SeedSelector.computeHorizon(seedCount, inertia, context);
    int[] rows = listCandidateRows(model.progress(), inertia, horizon);
    for (int from = 0; from < rows.length; from += SeedSearch.CHUNK_SIZE) {
      int[] chunk =
          Arrays.copyOfRange(rows, from, Math.min(rows.length, from + SeedSearch.CHUNK_SIZE));
      double[] distances = computeDistances(chunk, model.progress().batches());
      for (int index = 0; index < chunk.length; index++) {
        if (model.progress().decision().rejections().containsKey(firstRow + chunk[index])
            || !SeedSelector.isRejectedUntilHorizon(
                SeedSelector.createRandom(roundSeed, firstRow + chunk[index]),
                weights[chunk[index]],
                distances[index],
                horizon)) {
          addCandidate(
              firstRow + chunk[index], chunk[index], weights[chunk[index]], distances[index]);
        }
      }
    }
  }

  /** Lists the rows that have an event in the next interval of {@code progress}. */
  private int[] listCandidateRows(SeedProgress progress, double inertia, double horizon) {
    double endTime =
        progress.computeEndTime(inertia, horizon, context.settings.clusterCount() - seedCount);
    long roundSeed = SeedSelector.computeRoundSeed(context, seedCount);
    IntStream.Builder rows = IntStream.builder();
    for (int row = 0; row < weights.length; row++) {
      double exponential = SeedSelector.createRandom(roundSeed, firstRow + row).nextExponential();
      if (exponential < horizon * weights[row]
          && progress.isInInterval(exponential / weights[row], endTime)) {
        rows.add(row);
      }
    }
    progress
        .decision()
        .rejections()
        .subMap(firstRow, firstRow + weights.length)
        .forEach((row, rejection) -> {
          if (progress.isInInterval(rejection.time(), endTime)) {
            rows.add((int) (row - firstRow));
          }
        });
    return rows.build().toArray();
  }

  private double[] computeDistances(int[] rows, List<SeedBatches> batches) {
    double[] distances = new double[rows.length];
    Arrays.setAll(distances, index -> weights[rows[index]]);
    if (!batches.isEmpty()) {
      int dimensionCount = points.getDimensionCount();
      float[] values = new float[rows.length * dimensionCount];
      for (int index = 0; index < rows.length; index++) {
        points.copyStoredRow(rows[index], values, index * dimensionCount);
      }
      PointRows candidates =
          PointRows.of(values, dimensionCount, context.settings.metric(), "the candidates");
      batches.forEach(batch -> batch.lowerDistances(candidates, distances, context));
    }
    return distances;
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

  /** Any positive weight keeps the row of a zero vector from being omitted. */
  private void addAcceptedRows(List<Long> acceptedRows) {
    for (int index = 0; index < acceptedRows.size(); index++) {
      long row = acceptedRows.get(index) - firstRow;
      if (row >= 0 && row < points.getRowCount()) {
        addCandidate(index, (int) row, 1, 1);
      }
    }
  }

  private void addCandidate(long key, int row, double weight, double distance) {
    float[] point = new float[context.dataset.dimensionCount()];
    points.copyStoredRow(row, point, 0);
    sums.putRow(key, SeedCandidate.encodeSums(point, weight, distance));
  }
}
