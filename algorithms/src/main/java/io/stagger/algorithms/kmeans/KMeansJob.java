package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.KMeansModel.Finished;
import io.stagger.algorithms.kmeans.KMeansModel.Lloyd;
import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.Metric;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.search.CacheBudget;
import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.exact.ModelStatus;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/** The sequence of rounds of one job: seeding, Lloyd's updates, and the final labelling. */
final class KMeansJob implements ExactRoundJob<KMeansModel> {
  private static final String SHIFT_METRIC = "centroidShift";

  private final JobContext context;

  private final int clusterCount;
  private final int dimensionCount;

  /** {@code budgetFactory} takes the bytes of model memory. */
  KMeansJob(
      KMeansSettings settings,
      PointDataset dataset,
      Multiplier multiplier,
      LongFunction<CacheBudget> budgetFactory) {
    context = new JobContext(settings, dataset, multiplier, budgetFactory);
    clusterCount = settings.clusterCount();
    dimensionCount = dataset.dimensionCount();
  }

  @Override
  public long estimateModelMemoryBytes() {
    return MemoryEstimate.computeModelBytes(clusterCount, dimensionCount, context.clusterFormat);
  }

  @Override
  public long estimateThreadMemoryBytes() {
    return MemoryEstimate.computeBytesPerThread(clusterCount, dimensionCount);
  }

  @Override
  public KMeansModel createInitialModel() {
    Centroids initial = context.settings.initialCentroids();
    return continueSeeding(initial == null ? new Centroids(new float[0], dimensionCount) : initial);
  }

  @Override
  public ModelStatus getStatus(KMeansModel model) {
    return switch (model) {
      case Seeding _ -> new ModelStatus(Phase.INITIALIZATION, 0, 0, Map.of());
      case Lloyd lloyd ->
          new ModelStatus(
              lloyd.isLastRound() ? Phase.LAST_ROUND : Phase.ITERATION,
              lloyd.updateCount(),
              estimateProgress(lloyd.updateCount()),
              lloyd.updateCount() == 0 ? Map.of() : Map.of(SHIFT_METRIC, lloyd.centroidShift()));
      case Finished finished ->
          new ModelStatus(
              Phase.FINISHED,
              finished.lastRound().updateCount(),
              1,
              Map.of(
                  "inertia",
                  finished.inertia(),
                  SHIFT_METRIC,
                  finished.lastRound().centroidShift()));
    };
  }

  @Override
  public PartitionMapper<KMeansModel> createMapper(PointPartition partition) {
    return new KMeansMapper(partition, context);
  }

  @Override
  public KMeansModel reduceGlobal(KMeansModel model, RowTable total) {
    return switch (model) {
      case Seeding seeding -> reduceSeeding(seeding, total);
      case Lloyd lloyd when lloyd.isLastRound() -> finishJob(lloyd, total);
      case Lloyd lloyd -> createNextRound(lloyd, computeMeans(lloyd.centroids(), total));
      case Finished _ -> throw new IllegalArgumentException("the job is finished");
    };
  }

  @Override
  public ByteBuffer encodeModel(KMeansModel model) {
    return ModelCodec.encodeModel(model, context);
  }

  @Override
  public KMeansModel decodeModel(ByteBuffer encoded) {
    return ModelCodec.decodeModel(encoded, context);
  }

  @Override
  public List<ResultPart> listResultParts(KMeansModel model) {
    return switch (model) {
      case Seeding _ -> List.of();
      case Lloyd lloyd -> List.of(toResultPart("centroids", lloyd.centroids()));
      case Finished(Lloyd lastRound, long[] clusterSizes, _) ->
          List.of(
              toResultPart("centroids", lastRound.centroids()),
              toResultPart("initial-centroids", lastRound.initialCentroids()),
              new ResultPart.ArraySlice("cluster-sizes", 0, 0, ResultValues.of(clusterSizes)));
    };
  }

  private ResultPart toResultPart(String name, Centroids centroids) {
    return new ResultPart.ArraySlice(
        name, 0, dimensionCount, ResultValues.of(centroids.getValues()));
  }

  /** With pruning, the time up to round r grows roughly as the square root of r. */
  private double estimateProgress(int updateCount) {
    double fraction = updateCount / (context.settings.maxRounds() + 1.0);
    return context.settings.pruning() ? Math.sqrt(fraction) : fraction;
  }

  private KMeansModel reduceSeeding(Seeding model, RowTable total) {
    Centroids seeds = model.centroids();
    if (seeds.getCount() == 0 || model.inertia() > 0) {
      return continueSeeding(SeedSelector.extendSeeds(model, total, context));
    }
    double inertia = getInertia(total);
    if (inertia > 0) {
      Seeding measured = new Seeding(seeds, inertia);
      return SeedSelector.hasAllCandidates(total, inertia)
          ? reduceSeeding(measured, total)
          : measured;
    }
    // The input has fewer than k distinct points. The extra clusters stay empty.
    float[] values = new float[clusterCount * dimensionCount];
    for (int index = 0; index < values.length; index++) {
      values[index] = seeds.getValues()[index % seeds.getValues().length];
    }
    return continueSeeding(new Centroids(values, dimensionCount));
  }

  private KMeansModel continueSeeding(Centroids seeds) {
    return seeds.getCount() < clusterCount
        ? new Seeding(seeds, 0)
        : new Lloyd(
            seeds.applyMetric(context.settings.metric()),
            seeds,
            0,
            context.settings.maxRounds() == 0,
            0);
  }

  private Lloyd createNextRound(Lloyd previous, Centroids centroids) {
    int updateCount = previous.updateCount() + 1;
    boolean isLastRound =
        updateCount >= context.settings.maxRounds()
            || Arrays.equals(centroids.getValues(), previous.centroids().getValues());
    return new Lloyd(
        centroids,
        previous.initialCentroids(),
        updateCount,
        isLastRound,
        centroids.computeShift(previous.centroids()));
  }

  private Centroids computeMeans(Centroids previous, RowTable total) {
    float[] values = previous.getValues().clone();
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      long[] sums = total.findRow(cluster);
      if (sums != null && sums[sums.length - 1] > 0) {
        computeMean(sums, values, cluster * dimensionCount);
      }
    }
    return new Centroids(values, dimensionCount);
  }

  private void computeMean(long[] sums, float[] values, int offset) {
    double[] sum = new double[dimensionCount];
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      sum[dimension] = context.clusterFormat.getSum(sums, dimension);
    }
    double divisor =
        context.settings.metric() == Metric.COSINE
            ? computeNorm(sum)
            : (double) sums[sums.length - 1];
    if (divisor == 0) {
      return;
    }
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      values[offset + dimension] = (float) (sum[dimension] / divisor);
    }
  }

  private static double computeNorm(double[] vector) {
    double sum = 0;
    for (double value : vector) {
      sum += value * value;
    }
    return Math.sqrt(sum);
  }

  private Finished finishJob(Lloyd lastRound, RowTable total) {
    long[] clusterSizes = new long[clusterCount];
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      long[] sums = total.findRow(cluster);
      clusterSizes[cluster] = sums == null ? 0 : sums[sums.length - 1];
    }
    return new Finished(lastRound, clusterSizes, getInertia(total));
  }

  private double getInertia(RowTable total) {
    long[] sums = total.findRow(KMeansMapper.INERTIA_KEY);
    return sums == null ? 0 : context.inertiaFormat.getSum(sums, 0);
  }
}
