package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.SeedProgress.Rejection;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.search.SeedSearch;
import io.stagger.algorithms.kmeans.search.SeedWindow;
import io.stagger.api.exact.ParallelLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Replays the events of one interval of {@link SeedProgress}. All threads prepare a {@link
 * SeedWindow} of them, and one thread then decides its events in order.
 */
final class SeedReplay {

  private static final Comparator<Event> BY_TIME =
      Comparator.comparingDouble(Event::time).thenComparingLong(event -> event.candidate().row());

  private final JobContext context;
  private final ParallelLoop loop;
  private final double horizon;
  private final double endTime;
  private final NavigableMap<Long, Rejection> rejections;
  private final SeedSearch seeds;
  private final PriorityQueue<Event> laterEvents = new PriorityQueue<>(BY_TIME);

  private record Event(
      double time,
      double weight,
      int rejectionCount,
      SeedCandidate candidate,
      SplittableRandom random) {
    /** Returns the weight without the seeds of this interval. */
    double getMaxWeight() {
      return Math.min(weight, candidate.distance());
    }
  }

  /** {@code index} is that of the event's point in the window. */
  private record WindowEvent(Event event, int index) {}

  private SeedReplay(
      KMeansModel.Seeding model, int candidateCount, JobContext context, ParallelLoop loop) {
    this.context = context;
    this.loop = loop;
    SeedProgress progress = model.progress();
    int previousCount = model.centroids().getCount();
    horizon = SeedSelector.computeHorizon(previousCount, model.inertia(), context);
    endTime = progress.computeEndTime(model.inertia(), horizon);
    rejections = new TreeMap<>(progress.rejections());
    int remainingCount =
        context.settings.clusterCount() - previousCount - progress.countBatchSeeds();
    int capacity =
        Math.clamp(progress.tail().getCount() + (long) candidateCount, 1, remainingCount);
    seeds =
        new SeedSearch(
            context.createSearchContext(Math.max(capacity, SeedWindow.MAX_ROW_COUNT)), capacity);
    seeds.addSeeds(progress.tail().getValues(), 0, progress.tail().getCount());
  }

  /**
   * Returns the progress after the next interval of {@code model}, whose start time is infinite if
   * it has reached the horizon or has all seeds.
   */
  static SeedProgress replayInterval(
      KMeansModel.Seeding model,
      List<SeedCandidate> candidates,
      JobContext context,
      ParallelLoop loop) {
    SeedReplay replay = new SeedReplay(model, candidates.size(), context, loop);
    long roundSeed = SeedSelector.computeRoundSeed(context, model.centroids().getCount());
    for (SeedCandidate candidate : candidates) {
      replay.addEvent(
          candidate, SeedSelector.createRandom(roundSeed, candidate.row()), model.progress());
    }
    while (!replay.seeds.isFull() && !replay.laterEvents.isEmpty()) {
      replay.replayWindow();
    }
    return replay.createProgress(model);
  }

  private void addEvent(SeedCandidate candidate, SplittableRandom random, SeedProgress progress) {
    double exponential = random.nextExponential();
    Rejection rejection = rejections.remove(candidate.row());
    if (rejection != null) {
      for (int draw = 0; draw < rejection.count(); draw++) {
        var _ = random.nextDouble();
        var _ = random.nextExponential();
      }
      laterEvents.add(
          new Event(rejection.time(), rejection.weight(), rejection.count(), candidate, random));
      return;
    }
    double time = exponential / candidate.weight();
    // A partition that has assumed a lower inertia sends more candidates.
    if (exponential < horizon * candidate.weight() && progress.isInInterval(time, endTime)) {
      laterEvents.add(new Event(time, candidate.weight(), 0, candidate, random));
    }
  }

  private SeedProgress createProgress(KMeansModel.Seeding model) {
    SeedProgress previous = model.progress();
    int seedCount = seeds.getSeedCount();
    int batchSeedCount = seedCount - seedCount % SeedSearch.BATCH_SIZE;
    List<SeedBatches> batches = new ArrayList<>(previous.batches());
    if (batchSeedCount > 0) {
      batches.add(new SeedBatches(seeds.copySeeds(0, batchSeedCount)));
    }
    boolean hasAllSeeds =
        model.centroids().getCount() + previous.countBatchSeeds() + seedCount
            == context.settings.clusterCount();
    return new SeedProgress(
        previous.eventsPerInterval(),
        hasAllSeeds ? Double.POSITIVE_INFINITY : endTime,
        batches,
        seeds.copySeeds(batchSeedCount, seedCount),
        rejections);
  }

  private void replayWindow() {
    List<Event> window = new ArrayList<>();
    PriorityQueue<WindowEvent> events =
        new PriorityQueue<>(Comparator.comparing(WindowEvent::event, BY_TIME));
    int pointCount = SeedWindow.choosePointCount(seeds);
    while (window.size() < pointCount && !laterEvents.isEmpty()) {
      events.add(new WindowEvent(laterEvents.element(), window.size()));
      window.add(laterEvents.remove());
    }
    double windowEndTime = laterEvents.isEmpty() ? horizon : laterEvents.element().time();
    double[] limits = window.stream().mapToDouble(Event::getMaxWeight).toArray();
    SeedWindow points = new SeedWindow(seeds, limits, chunk -> decodeChunk(window, chunk), loop);
    while (!seeds.isFull() && !events.isEmpty()) {
      int index = events.element().index();
      Event event = events.remove().event();
      double weight = Math.min(event.getMaxWeight(), points.computeMinDistance(index));
      SplittableRandom random = event.random();
      if (random.nextDouble() * event.weight() < weight) {
        points.addSeed(index);
        continue;
      }
      double nextTime = event.time() + random.nextExponential() / weight;
      Event next =
          new Event(nextTime, weight, event.rejectionCount() + 1, event.candidate(), random);
      if (nextTime < Math.min(windowEndTime, Math.min(endTime, horizon))) {
        events.add(new WindowEvent(next, index));
      } else if (nextTime < Math.min(endTime, horizon)) {
        laterEvents.add(next);
      } else if (nextTime < horizon) {
        rejections.put(
            event.candidate().row(), new Rejection(nextTime, weight, next.rejectionCount()));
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
