package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.encoding.WordReader;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.exact.RowTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * The reduces of seeding. In a <em>sampling round</em>, one root gets all candidates, replays them,
 * and publishes a {@link SeedDecision}. A <em>fetching round</em> then gives every worker the
 * coordinates of the accepted rows. So no round waits for a replay on a slow worker.
 */
final class SeedRounds {
  private final JobContext context;
  private final int dimensionCount;

  SeedRounds(JobContext context) {
    this.context = context;
    dimensionCount = context.dataset.dimensionCount();
  }

  /** Returns the model of the round that fetches the first seed. */
  Seeding createFirstModel(SeedIntervals intervals) {
    return new Seeding(
        new Centroids(new float[0], dimensionCount),
        SeedProgress.createFirst(intervals, dimensionCount)
            .withDecision(
                SeedDecision.createLast(0, List.of(SeedSelector.chooseFirstRow(context)))));
  }

  ByteBuffer reduceShard(Seeding model, RowTable total, ParallelLoop loop) {
    if (!model.isSampling()) {
      return ShardUpdate.encodeRows(total, UnaryOperator.identity());
    }
    long[] keys = total.listKeys();
    // Every partition adds a row, so only the other shards are empty.
    return keys.length == 0
        ? ByteBuffer.allocate(0)
        : decideEvents(model, total, keys, loop).encode();
  }

  /** Returns the next model. Seeding has ended if that has k centroids. */
  Seeding assembleModel(Seeding model, List<ByteBuffer> updates, ParallelLoop loop) {
    SeedProgress progress = model.progress();
    if (!model.isSampling()) {
      return addFetchedSeeds(model, updates, loop);
    }
    SeedDecision decision = SeedDecision.decode(new WordReader(updates));
    if (decision.inertia() > 0) {
      Seeding next = new Seeding(model.centroids(), progress.withDecision(decision));
      return next.isSampling() ? addFetchedSeeds(next, List.of(), loop) : next;
    }
    // The input has fewer than k distinct points. The extra clusters stay empty.
    float[] seeds = model.centroids().getValues();
    float[] values = new float[context.settings.clusterCount() * dimensionCount];
    for (int index = 0; index < values.length; index++) {
      values[index] = seeds[index % seeds.length];
    }
    return startHorizon(values, progress);
  }

  private SeedDecision decideEvents(Seeding model, RowTable total, long[] keys, ParallelLoop loop) {
    Seeding measured = model;
    if (model.getInertia() == 0) {
      long[] sums = total.findRow(KMeansMapper.INERTIA_KEY);
      SeedDecision first =
          SeedDecision.createFirst(sums == null ? 0 : context.inertiaFormat.getSum(sums, 0));
      if (first.inertia() == 0 || SeedSelector.decodeAssumedInertia(keys[0]) > first.inertia()) {
        return first;
      }
      measured = new Seeding(model.centroids(), model.progress().withDecision(first));
    }
    List<SeedCandidate> candidates =
        Arrays.stream(keys)
            .filter(key -> key >= 0)
            .mapToObj(key -> new SeedCandidate(key, Objects.requireNonNull(total.findRow(key))))
            .toList();
    return SeedReplay.replayInterval(measured, candidates, context, loop);
  }

  private Seeding addFetchedSeeds(Seeding model, List<ByteBuffer> updates, ParallelLoop loop) {
    SeedProgress progress = model.progress();
    int addedCount = progress.decision().acceptedRows().size();
    boolean endsHorizon = Double.isInfinite(progress.decision().startTime());
    float[] values =
        endsHorizon
            ? progress.concatenateSeeds(model.centroids(), addedCount)
            : Arrays.copyOf(
                progress.tail().getValues(),
                (progress.tail().getCount() + addedCount) * dimensionCount);
    int firstSeed = values.length / dimensionCount - addedCount;
    loop.forEachIndex(updates.size(), shard -> copySeeds(updates.get(shard), values, firstSeed));
    return endsHorizon
        ? startHorizon(values, progress)
        : new Seeding(
            model.centroids(), progress.withFetchedSeeds(new Centroids(values, dimensionCount)));
  }

  /** A row's key is its index among the accepted rows. */
  private void copySeeds(ByteBuffer update, float[] values, int firstSeed) {
    float[] point = new float[dimensionCount];
    ShardUpdate.decodeRows(
        List.of(update),
        (index, elements) -> {
          long[] sums = new long[elements.remaining() / Long.BYTES];
          elements.asLongBuffer().get(sums);
          new SeedCandidate(index, sums).copyValues(point, 0, dimensionCount);
          PointRows.of(point, dimensionCount, context.settings.metric(), "the seeds")
              .copyRow(0, values, (firstSeed + (int) index) * dimensionCount);
        });
  }

  private Seeding startHorizon(float[] seeds, SeedProgress previous) {
    context.seedingSearch.releaseMemory();
    return new Seeding(
        new Centroids(seeds, dimensionCount),
        SeedProgress.createFirst(previous.intervals(), dimensionCount));
  }
}
