package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.SeedDecision.Rejection;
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
import org.jspecify.annotations.Nullable;

/**
 * Replays the events of one interval of {@link SeedProgress}. All threads prepare a {@link
 * SeedWindow} of them, and one thread then decides its events in order.
 */
final class SeedReplay {

  /** In many dimensions, this many seeds reject most of the events that all seeds do. */
  private static final int FILTER_SEED_COUNT = 4 * SeedSearch.BATCH_SIZE;

  /** The filter encodes each point once more, so it starts with this many times its seeds. */
  private static final int FILTER_SEEDS_PER_SEED = 8;

  private static final Comparator<Event> BY_TIME =
      Comparator.comparingDouble(Event::time).thenComparingLong(event -> event.candidate().row());

  private final JobContext context;
  private final ParallelLoop loop;
  private final long roundSeed;
  private final double horizon;
  private final double endTime;

  /** Whether the partitions have compared the candidates with as many seeds as the filter has. */
  private final boolean isFiltered;

  private final NavigableMap<Long, Rejection> rejections;
  private final SeedSearch seeds;
  private final List<Long> acceptedRows = new ArrayList<>();
  private final PriorityQueue<Event> unfilteredEvents = new PriorityQueue<>(BY_TIME);
  private final PriorityQueue<Event> laterEvents = new PriorityQueue<>(BY_TIME);

  private record Event(
      double time,
      double weight,
      int rejectionCount,
      SeedCandidate candidate,
      SplittableRandom random) {
    /** Returns the weight without the seeds of this interval. */
    double getMaxWeight() {
      return Math.min(weight, candidate.getDistance());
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
    roundSeed = SeedSelector.computeRoundSeed(context, previousCount);
    horizon = SeedSelector.computeHorizon(previousCount, model.getInertia(), context);
    endTime =
        progress.computeEndTime(
            model.getInertia(), horizon, context.settings.clusterCount() - previousCount);
    isFiltered = progress.countBatchSeeds() >= FILTER_SEED_COUNT;
    rejections = new TreeMap<>(progress.decision().rejections());
    int remainingCount =
        context.settings.clusterCount() - previousCount - progress.countBatchSeeds();
    int capacity =
        Math.clamp(progress.tail().getCount() + (long) candidateCount, 1, remainingCount);
    seeds =
        new SeedSearch(
            context.createSearchContext(Math.max(capacity, SeedWindow.MAX_ROW_COUNT)), capacity);
    seeds.addSeeds(progress.tail().getValues(), 0, progress.tail().getCount());
  }

  /** Decides the next interval of {@code model}, whose inertia must be known. */
  static SeedDecision replayInterval(
      KMeansModel.Seeding model,
      List<SeedCandidate> candidates,
      JobContext context,
      ParallelLoop loop) {
    SeedReplay replay = new SeedReplay(model, candidates.size(), context, loop);

    for (SeedCandidate candidate : candidates) {
      replay.addEvent(
          candidate,
          SeedSelector.createRandom(replay.roundSeed, candidate.row()),
          model.progress());
    }
    while (!replay.seeds.isFull() && replay.peekEvent() != null) {
      replay.replayWindow();
    }
    return replay.createDecision(model);
  }

  private void addEvent(SeedCandidate candidate, SplittableRandom random, SeedProgress progress) {
    double exponential = random.nextExponential();
    Rejection rejection = rejections.remove(candidate.row());
    if (rejection != null) {
      for (int draw = 0; draw < rejection.count(); draw++) {
        var _ = random.nextDouble();
        var _ = random.nextExponential();
      }
      unfilteredEvents.add(
          new Event(rejection.time(), rejection.weight(), rejection.count(), candidate, random));
      return;
    }
    double time = exponential / candidate.getWeight();
    // A partition that has assumed a lower inertia sends more candidates.
    if (exponential < horizon * candidate.getWeight() && progress.isInInterval(time, endTime)) {
      unfilteredEvents.add(new Event(time, candidate.getWeight(), 0, candidate, random));
    }
  }

  private SeedDecision createDecision(KMeansModel.Seeding model) {
    int seedCount =
        model.centroids().getCount() + model.progress().countBatchSeeds() + seeds.getSeedCount();
    return seedCount == context.settings.clusterCount() || Double.isInfinite(endTime)
        ? SeedDecision.createLast(model.getInertia(), acceptedRows)
        : new SeedDecision(model.getInertia(), endTime, rejections, acceptedRows);
  }

  /** Makes the next events ready for a window, without those that the first seeds reject. */
  private void filterEvents() {
    List<Event> events = new ArrayList<>();
    while (events.size() < SeedWindow.MAX_POINT_COUNT && !unfilteredEvents.isEmpty()) {
      events.add(unfilteredEvents.remove());
    }
    double[][] distances = new double[Math.ceilDiv(events.size(), SeedSearch.CHUNK_SIZE)][];
    loop.forEachIndex(
        distances.length,
        chunk -> {
          distances[chunk] =
              listChunk(events, chunk).stream().mapToDouble(Event::getMaxWeight).toArray();
          seeds.lowerDistances(decodeChunk(events, chunk), distances[chunk], FILTER_SEED_COUNT);
        });
    for (int index = 0; index < events.size(); index++) {
      Event event = events.get(index);
      double maxWeight = distances[index / SeedSearch.CHUNK_SIZE][index % SeedSearch.CHUNK_SIZE];
      SplittableRandom random = SeedSelector.createRandom(roundSeed, event.candidate().row());
      if (event.rejectionCount() > 0
          || !SeedSelector.isRejectedUntilHorizon(random, event.weight(), maxWeight, horizon)) {
        laterEvents.add(event);
      }
    }
  }

  /** Returns the earliest undecided event, or null. */
  private @Nullable Event peekEvent() {
    while (!unfilteredEvents.isEmpty()
        && (laterEvents.isEmpty()
            || BY_TIME.compare(unfilteredEvents.element(), laterEvents.element()) < 0)) {
      if (isFiltered || seeds.getSeedCount() < FILTER_SEEDS_PER_SEED * FILTER_SEED_COUNT) {
        laterEvents.add(unfilteredEvents.remove());
      } else {
        filterEvents();
      }
    }
    return laterEvents.peek();
  }

  private void replayWindow() {
    List<Event> window = new ArrayList<>();
    PriorityQueue<WindowEvent> events =
        new PriorityQueue<>(Comparator.comparing(WindowEvent::event, BY_TIME));
    int pointCount = SeedWindow.choosePointCount(seeds);
    while (window.size() < pointCount && peekEvent() != null) {
      events.add(new WindowEvent(laterEvents.element(), window.size()));
      window.add(laterEvents.remove());
    }
    double windowEndTime = peekEvent() == null ? horizon : laterEvents.element().time();
    double[] limits = window.stream().mapToDouble(Event::getMaxWeight).toArray();
    SeedWindow points = new SeedWindow(seeds, limits, chunk -> decodeChunk(window, chunk), loop);
    while (!seeds.isFull() && !events.isEmpty()) {
      int index = events.element().index();
      Event event = events.remove().event();
      double weight = Math.min(event.getMaxWeight(), points.computeMinDistance(index));
      SplittableRandom random = event.random();
      if (random.nextDouble() * event.weight() < weight) {
        points.addSeed(index);
        acceptedRows.add(event.candidate().row());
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

  private static List<Event> listChunk(List<Event> events, int chunk) {
    int first = chunk * SeedSearch.CHUNK_SIZE;
    return events.subList(first, Math.min(events.size(), first + SeedSearch.CHUNK_SIZE));
  }

  private PointRows decodeChunk(List<Event> events, int chunk) {
    List<Event> rows = listChunk(events, chunk);
    int dimensionCount = context.dataset.dimensionCount();
    float[] values = new float[rows.size() * dimensionCount];
    for (int row = 0; row < rows.size(); row++) {
      rows.get(row).candidate().copyValues(values, row * dimensionCount, dimensionCount);
    }
    return PointRows.of(values, dimensionCount, context.settings.metric(), "the candidates");
  }
}
