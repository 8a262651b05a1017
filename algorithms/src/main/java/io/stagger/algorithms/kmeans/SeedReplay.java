package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.search.SeedSearch;
import io.stagger.api.exact.ParallelLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * Replays the events of one round of {@link SeedSelector}, a <em>window</em> of them at a time. All
 * threads compare a window's points with the seeds of the earlier windows, which is nearly all of
 * the work. One thread then decides its events in order.
 */
final class SeedReplay {
  private static final int WINDOW_SIZE = 16 * SeedSearch.CHUNK_SIZE;

  private static final Comparator<Event> BY_TIME =
      Comparator.comparingDouble(Event::time).thenComparingLong(event -> event.candidate().row());

  private final JobContext context;
  private final ParallelLoop loop;
  private final double horizon;
  private final SeedSearch seeds;
  private final PriorityQueue<Event> laterEvents = new PriorityQueue<>(BY_TIME);

  private record Event(
      double time, double weight, SeedCandidate candidate, SplittableRandom random) {}

  /** {@code index} is that of the event's point in the window. */
  private record WindowEvent(Event event, int index) {}

  private SeedReplay(int remainingCount, double horizon, JobContext context, ParallelLoop loop) {
    this.context = context;
    this.loop = loop;
    this.horizon = horizon;
    seeds = new SeedSearch(context.createSearchContext(remainingCount));
  }

  /** Returns the centroids of {@code model}, followed by the accepted {@code candidates}. */
  static Centroids extendSeeds(
      KMeansModel.Seeding model,
      List<SeedCandidate> candidates,
      JobContext context,
      ParallelLoop loop) {
    int previousCount = model.centroids().getCount();
    double horizon = SeedSelector.computeHorizon(previousCount, model.inertia(), context);
    SeedReplay replay =
        new SeedReplay(context.settings.clusterCount() - previousCount, horizon, context, loop);
    long roundSeed = SeedSelector.computeRoundSeed(context, previousCount);
    for (SeedCandidate candidate : candidates) {
      SplittableRandom random = SeedSelector.createRandom(roundSeed, candidate.row());
      double exponential = random.nextExponential();
      if (exponential < horizon * candidate.weight()) {
        replay.laterEvents.add(
            new Event(exponential / candidate.weight(), candidate.weight(), candidate, random));
      }
    }
    while (!replay.seeds.isFull() && !replay.laterEvents.isEmpty()) {
      replay.replayWindow();
    }
    return replay.seeds.appendTo(model.centroids());
  }

  private void replayWindow() {
    List<Event> window = new ArrayList<>();
    PriorityQueue<WindowEvent> events =
        new PriorityQueue<>(Comparator.comparing(WindowEvent::event, BY_TIME));
    while (window.size() < WINDOW_SIZE && !laterEvents.isEmpty()) {
      events.add(new WindowEvent(laterEvents.element(), window.size()));
      window.add(laterEvents.remove());
    }
    double endTime = laterEvents.isEmpty() ? horizon : laterEvents.element().time();
    var chunks = new SeedSearch.Chunk[Math.ceilDiv(window.size(), SeedSearch.CHUNK_SIZE)];
    loop.forEachIndex(
        chunks.length, chunk -> chunks[chunk] = seeds.createChunk(decodeChunk(window, chunk)));
    while (!seeds.isFull() && !events.isEmpty()) {
      int index = events.element().index();
      Event event = events.remove().event();
      SeedSearch.Chunk chunk = chunks[index / SeedSearch.CHUNK_SIZE];
      int row = index % SeedSearch.CHUNK_SIZE;
      double weight = Math.min(event.weight(), chunk.computeMinDistance(row));
      SplittableRandom random = event.random();
      if (random.nextDouble() * event.weight() < weight) {
        chunk.addSeed(row);
        continue;
      }
      double nextTime = event.time() + random.nextExponential() / weight;
      Event next = new Event(nextTime, weight, event.candidate(), random);
      if (nextTime < Math.min(endTime, horizon)) {
        events.add(new WindowEvent(next, index));
      } else if (nextTime < horizon) {
        laterEvents.add(next);
      }
    }
  }

  private PointRows decodeChunk(List<Event> window, int chunk) {
    int first = chunk * SeedSearch.CHUNK_SIZE;
    int dimensionCount = context.dataset.dimensionCount();
    int rowCount = Math.min(SeedSearch.CHUNK_SIZE, window.size() - first);
    float[] values = new float[rowCount * dimensionCount];
    for (int row = 0; row < rowCount; row++) {
      window.get(first + row).candidate().copyValues(values, row * dimensionCount, dimensionCount);
    }
    return PointRows.of(values, dimensionCount, context.settings.metric(), "the candidates");
  }
}
