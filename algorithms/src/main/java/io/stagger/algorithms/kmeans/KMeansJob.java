package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.KMeansModel.Finished;
import io.stagger.algorithms.kmeans.KMeansModel.Lloyd;
import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.search.CacheBudget;
import io.stagger.api.exact.ModelPart;
import io.stagger.api.exact.ModelStatus;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.exact.ShardedRoundJob;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/** The sequence of rounds of one job: seeding, Lloyd's updates, and the final labelling. */
final class KMeansJob implements ShardedRoundJob<KMeansModel> {
  private static final String SHIFT_METRIC = "centroidShift";

  /** Several groups of rows in each score band; see {@code RowOrder}. */
  private static final int GROUPS_PER_MAPPER = 32;

  private final JobContext context;
  private final SeedRounds seedRounds;
  private final int clusterCount;
  private final int dimensionCount;

  /** {@code budgetFactory} takes the bytes of model memory. */
  KMeansJob(
      KMeansSettings settings,
      PointDataset dataset,
      Multiplier multiplier,
      LongFunction<CacheBudget> budgetFactory) {
    context = new JobContext(settings, dataset, multiplier, budgetFactory);
    seedRounds = new SeedRounds(context);
    clusterCount = settings.clusterCount();
    dimensionCount = dataset.dimensionCount();
  }

  static KMeansJob create(KMeansSettings settings, PointDataset dataset) {
    return new KMeansJob(
        settings,
        dataset,
        Multiplier.createFastest(dataset.dimensionCount()),
        CacheBudget::createForJob);
  }

  @Override
  public long estimateSumBytes() {
    return MemoryEstimate.computeSumBytes(clusterCount, context.clusterFormat);
  }

  @Override
  public int getPreferredMapperRowCount() {
    double rowsPerSampledRow = (double) context.sample.pointCount() / context.sample.sampleCount();
    return (int)
        Math.min(
            PointPartition.MAX_ROW_COUNT,
            rowsPerSampledRow * GROUPS_PER_MAPPER * context.shape.getGroupRowCount());
  }

  @Override
  public boolean transfersWholeCache() {
    return context.shape.transfersBounds();
  }

  /** The index of a small model takes less time than one map. */
  @Override
  public boolean preparesModel(KMeansModel model) {
    return preparesNextMap() && model instanceof Lloyd lloyd && lloyd.updateCount() > 0;
  }

  @Override
  public void prepareModel(KMeansModel model) {
    if (model instanceof Lloyd lloyd) {
      context.search.prepareIndex(lloyd.computeId(), lloyd.centroids());
    }
  }

  @Override
  public boolean preparesNextMap() {
    return context.settings.pruning() && context.shape.renewsBounds();
  }

  @Override
  public long estimateModelMemoryBytes() {
    return MemoryEstimate.computeModelBytes(context.shape, context.clusterFormat);
  }

  @Override
  public long estimateThreadMemoryBytes() {
    return MemoryEstimate.computeBytesPerThread(context.shape);
  }

  @Override
  public KMeansModel createInitialModel() {
    Centroids initial = context.settings.initialCentroids();
    return initial == null
        ? createSeedingModel(SeedIntervals.choose(context))
        : createFirstRound(initial);
  }

  Seeding createSeedingModel(SeedIntervals intervals) {
    return seedRounds.createFirstModel(intervals);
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
              Phase.FINISHED, finished.lastRound().updateCount(), 1, listFinalMetrics(finished));
    };
  }

  @Override
  public PartitionMapper<KMeansModel> createMapper(PointPartition partition) {
    return new KMeansMapper(partition, context);
  }

  @Override
  public boolean hasSingleShard(KMeansModel model) {
    return model instanceof Seeding seeding && seeding.isSampling();
  }

  @Override
  public ByteBuffer reduceShard(KMeansModel model, RowTable total, ParallelLoop loop) {
    return switch (model) {
      case Seeding seeding -> seedRounds.reduceShard(seeding, total, loop);
      case Lloyd lloyd when lloyd.isLastRound() ->
          ShardUpdate.encodeRows(total, sums -> new long[] {sums[sums.length - 1]});
      case Lloyd lloyd -> CentroidUpdate.encodeShard(lloyd.centroids(), total, context);
      case Finished _ -> throw new IllegalArgumentException("the job is finished");
    };
  }

  @Override
  public KMeansModel assembleModel(KMeansModel model, List<ByteBuffer> updates, ParallelLoop loop) {
    return switch (model) {
      case Seeding seeding -> assembleSeeds(seeding, updates, loop);
      case Lloyd lloyd when lloyd.isLastRound() -> finishJob(lloyd, updates);
      case Lloyd lloyd ->
          createNextRound(
              lloyd, CentroidUpdate.applyShards(lloyd.centroids(), updates, context, loop));
      case Finished _ -> throw new IllegalArgumentException("the job is finished");
    };
  }

  @Override
  public List<ModelPart> listModelParts(KMeansModel model) {
    return ModelCodec.listParts(model, context.settings);
  }

  @Override
  public KMeansModel decodeModelParts(List<ByteBuffer> encodings) {
    return ModelCodec.decodeParts(encodings, dimensionCount);
  }

  private Map<String, Double> listFinalMetrics(Finished model) {
    Map<String, Double> metrics = new HashMap<>(Map.of("inertia", model.inertia()));
    if (!context.settings.isAssignment()) {
      metrics.put(SHIFT_METRIC, model.lastRound().centroidShift());
    }
    if (context.settings.samplePerCluster() > 0) {
      metrics.put("sampledRows", (double) context.sample.sampleCount());
    }
    return metrics;
  }

  /** With pruning, the time up to round r grows roughly as the square root of r. */
  private double estimateProgress(int updateCount) {
    double fraction = updateCount / (context.settings.maxRounds() + 1.0);
    return context.settings.pruning() ? Math.sqrt(fraction) : fraction;
  }

  private KMeansModel assembleSeeds(Seeding model, List<ByteBuffer> updates, ParallelLoop loop) {
    Seeding next = seedRounds.assembleModel(model, updates, loop);
    return next.centroids().getCount() < clusterCount ? next : createFirstRound(next.centroids());
  }

  private Lloyd createFirstRound(Centroids seeds) {
    return new Lloyd(
        context.settings.applyMetric(seeds), seeds, 0, context.settings.maxRounds() == 0, 0);
  }

  private Lloyd createNextRound(Lloyd previous, CentroidUpdate update) {
    int updateCount = previous.updateCount() + 1;
    boolean isLastRound = updateCount >= context.settings.maxRounds() || !update.hasChanges();
    return new Lloyd(
        update.centroids(), previous.initialCentroids(), updateCount, isLastRound, update.shift());
  }

  private Finished finishJob(Lloyd lastRound, List<ByteBuffer> updates) {
    long[] clusterSizes = new long[clusterCount];
    double[] inertia = new double[1];
    ShardUpdate.decodeRows(
        updates,
        (key, sums) -> {
          if (key == KMeansMapper.INERTIA_KEY) {
            inertia[0] = decodeInertia(sums);
          } else {
            clusterSizes[(int) key] = sums.getLong(0);
          }
        });
    return new Finished(lastRound, clusterSizes, inertia[0]);
  }

  private double decodeInertia(ByteBuffer sums) {
    long[] row = new long[context.inertiaFormat.getRowLength()];
    sums.asLongBuffer().get(row);
    return context.inertiaFormat.getSum(row, 0);
  }
}
