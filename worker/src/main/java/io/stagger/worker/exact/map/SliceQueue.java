package io.stagger.worker.exact.map;

import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.Thief;
import io.stagger.worker.exact.state.RoundState;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The slices that have yet to start in this round. Those that another member could finish soonest
 * run last, so that they are still there to steal. This member takes a partition's slices from the
 * front and thieves from the back, so a thief gets those of which it has stale caches.
 */
public final class SliceQueue<M> {
  /**
   * Forecasts are inexact, and other victims compete for a thief. So each slice that a thief would
   * take first counts as this many, which interleaves those of thieves with similar forecasts.
   */
  private static final int SLICE_SPREAD = 12;

  /** A slow thief's slices run at most this many turns of that interleaving earlier. */
  private static final int MAX_SLOW_THIEF_STEPS = 4;

  /** The finish time of a slice that nobody could steal. Leaves room for additions. */
  private static final long NEVER = Long.MAX_VALUE / 2;

  /** {@code extraNanos} is how much longer the slice takes than one with a current cache. */
  private record Entry<M>(Slice<M> slice, long extraNanos) {}

  private static final class PartitionQueue<M> {
    private final List<Entry<M>> entries = new ArrayList<>();

    /** How soon a thief could finish all entries. The queue with the latest time runs next. */
    private long stolenFinishNanos;
  }

  private final StageServices services;
  private final SliceTable<M> table;
  private final RoundProgress progress;
  private final Map<Integer, Forecast> forecastsByMember = new TreeMap<>();
  private final Int2ObjectMap<PartitionQueue<M>> queuesByPartition =
      new Int2ObjectLinkedOpenHashMap<>();

  /** The partitions that are on their way to a thief, in the order of their pushes. */
  private final IntList pushedPartitions = new IntArrayList();

  private int sliceCount;
  private long totalExtraNanos;
  private int round;

  SliceQueue(StageServices services, SliceTable<M> table, RoundProgress progress) {
    this.services = services;
    this.table = table;
    this.progress = progress;
  }

  void setSlices(RoundState<M> state, List<Slice<M>> slices) {
    round = state.round();
    queuesByPartition.clear();
    sliceCount = 0;
    totalExtraNanos = 0;
    slices.forEach(slice -> addSlice(state, slice));
  }

  /** Adds {@code slice}, which must not be in the queue. */
  void addSlice(RoundState<M> state, Slice<M> slice) {
    long extraNanos =
        progress.estimateSliceNanos(slice.getMapper().getCacheAge(state))
            - progress.getSliceNanos();
    List<Entry<M>> entries =
        queuesByPartition.computeIfAbsent(table.getPartition(slice), _ -> new PartitionQueue<>())
            .entries;
    entries.add(isGrantable(slice) ? entries.size() : 0, new Entry<>(slice, extraNanos));
    sliceCount++;
    totalExtraNanos += extraNanos;
  }

  /** Removes {@code slice} if it is in the queue. */
  void removeSlice(Slice<M> slice) {
    List<Entry<M>> entries = getEntries(table.getPartition(slice));
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).slice().getId() == slice.getId()) {
        sliceCount--;
        totalExtraNanos -= entries.remove(index).extraNanos();
        break;
      }
    }
    if (entries.isEmpty()) {
      queuesByPartition.remove(table.getPartition(slice));
    }
  }

  public void recordForecast(Forecast forecast) {
    forecastsByMember.merge(
        forecast.member(), forecast, (old, next) -> old.round() > next.round() ? old : next);
    pushedPartitions.removeAll(forecast.thief().getPartitionsList());
  }

  /** Keeps the slices of {@code partition} until after those of later pushes. */
  public void recordPush(int partition) {
    pushedPartitions.add(partition);
  }

  /** Lists each member's latest forecast for this round. */
  public List<Forecast> listForecasts() {
    List<Forecast> forecasts = new ArrayList<>(forecastsByMember.values());
    forecasts.removeIf(forecast -> forecast.round() != round);
    return forecasts;
  }

  /** Returns the number of members that have sent a forecast in any round. */
  public int getPeerCount() {
    return forecastsByMember.size();
  }

  /** Lists the slices that the member of {@code forecast} could take, in the order of granting. */
  public List<Slice<M>> listGrantableSlices(Forecast forecast) {
    List<Slice<M>> slices = new ArrayList<>();
    for (int partition : forecast.thief().getPartitionsList()) {
      for (Entry<M> entry : getEntries(partition).reversed()) {
        if (isGrantable(entry.slice())) {
          slices.add(entry.slice());
        }
      }
    }
    return slices;
  }

  @Nullable Slice<M> removeNextSlice(Predicate<Slice<M>> isReady) {
    rankPartitions();
    Slice<M> next = null;
    long latestNanos = Long.MIN_VALUE;
    for (PartitionQueue<M> queue : queuesByPartition.values()) {
      for (int index = 0;
          index < queue.entries.size() && queue.stolenFinishNanos > latestNanos;
          index++) {
        if (isReady.test(queue.entries.get(index).slice())) {
          next = queue.entries.get(index).slice();
          latestNanos = queue.stolenFinishNanos;
        }
      }
    }
    if (next != null) {
      removeSlice(next);
    }
    return next;
  }

  int getSliceCount() {
    return sliceCount;
  }

  public boolean isEmpty() {
    return sliceCount == 0;
  }

  /** Returns the time that one thread would need for all slices. */
  long estimateWorkNanos() {
    return sliceCount * progress.getSliceNanos() + totalExtraNanos;
  }

  /** A slice moves at most once in a round. */
  private boolean isGrantable(Slice<M> slice) {
    return slice.isOwnedIn(round - 1);
  }

  private List<Entry<M>> getEntries(int partition) {
    PartitionQueue<M> queue = queuesByPartition.get(partition);
    return queue == null ? List.of() : queue.entries;
  }

  private void rankPartitions() {
    long nowNanos = services.getNanoTime();
    long remainingNanos = progress.estimateRemainingNanos(estimateWorkNanos());
    long stepNanos = SLICE_SPREAD * progress.getSliceNanos();
    for (PartitionQueue<M> queue : queuesByPartition.values()) {
      queue.stolenFinishNanos =
          isGrantable(queue.entries.getFirst().slice())
              ? NEVER + queue.entries.size()
              : Long.MAX_VALUE;
    }
    for (int index = 0; index < pushedPartitions.size(); index++) {
      PartitionQueue<M> queue = queuesByPartition.get(pushedPartitions.getInt(index));
      if (queue != null) {
        queue.stolenFinishNanos = NEVER - pushedPartitions.size() + index;
      }
    }
    for (Forecast forecast : listForecasts()) {
      Thief thief = forecast.thief();
      // The limits keep some slices for a slow thief, which may recover before the round ends.
      long thiefSliceNanos = forecast.estimateSliceNanos(0, progress.getSliceNanos());
      long finishNanos =
          Math.min(forecast.getBusyNanos(nowNanos), remainingNanos)
              + Math.min(SLICE_SPREAD * thiefSliceNanos, MAX_SLOW_THIEF_STEPS * stepNanos);
      for (int index = 0; index < thief.getPartitionsCount(); index++) {
        PartitionQueue<M> queue = queuesByPartition.get(thief.getPartitions(index));
        if (queue != null && queue.stolenFinishNanos < Long.MAX_VALUE) {
          finishNanos += queue.entries.size() * stepNanos;
          queue.stolenFinishNanos = Math.min(queue.stolenFinishNanos, finishNanos);
        }
      }
    }
  }
}
