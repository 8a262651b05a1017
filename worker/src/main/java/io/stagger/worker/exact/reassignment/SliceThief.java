package io.stagger.worker.exact.reassignment;

import io.stagger.worker.exact.map.RoundProgress;
import io.stagger.worker.exact.map.Slice;
import io.stagger.worker.exact.map.SliceMapper;
import io.stagger.worker.exact.map.SliceScheduler;
import io.stagger.worker.exact.map.SliceTable;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Grant;
import io.stagger.worker.exact.proto.GrantedSlice;
import io.stagger.worker.exact.proto.Offer;
import io.stagger.worker.exact.proto.StealRequest;
import io.stagger.worker.exact.proto.Thief;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The receiving side of reassignment. It tells the members whose slices it could compute when it
 * will run out of work, and answers each offer at once. Requested work counts as its own until the
 * grant arrives, so that several victims do not fill the same idle time.
 */
final class SliceThief<M> {
  /** A shorter round does not justify the messages of an early forecast. */
  private static final long MIN_NANOS_BEFORE_FORECAST = Duration.ofMillis(15).toNanos();

  private static final double MAX_ASSUMED_SLOWDOWN = 3;

  private final StageServices services;
  private final SliceTable<M> table;
  private final SliceScheduler<M> scheduler;
  private final LagDetector lagDetector;

  /** The work of each steal request of this round whose grant has yet to arrive. */
  private final Map<Integer, Long> requestedNanosByVictim = new HashMap<>();

  /** When each owner expects this member to be idle in this round. */
  private final Map<Integer, Long> announcedIdleNanosByOwner = new HashMap<>();

  /** The latest of those times, once {@code hasAnnounced}. */
  private long latestAnnouncedNanos;

  private boolean hasAnnounced;

  /** A member that has lost slices is probably slower than when it last measured a rebuild. */
  private double assumedSlowdown = 1;

  SliceThief(
      StageServices services,
      SliceTable<M> table,
      SliceScheduler<M> scheduler,
      LagDetector lagDetector) {
    this.services = services;
    this.table = table;
    this.scheduler = scheduler;
    this.lagDetector = lagDetector;
  }

  void startRound() {
    assumedSlowdown = Math.clamp(1 / table.getOwnedShare(), 1, MAX_ASSUMED_SLOWDOWN);
    requestedNanosByVictim.clear();
    repeatAnnouncement();
  }

  /** Makes the forecasts go out again, because this member has new replicas. */
  void repeatAnnouncement() {
    announcedIdleNanosByOwner.clear();
    hasAnnounced = false;
  }

  boolean isExpectingGrant() {
    return services.monitor().sumOverResponsiveMembers(requestedNanosByVictim) > 0;
  }

  /**
   * Sends a forecast once a quarter of the estimated round has passed, and another to each owner
   * that expects this member to be idle much later than it will be. An owner that expects too early
   * a time makes an offer, whose answer corrects it.
   */
  void sendForecastsIfDue() {
    RoundProgress progress = scheduler.getProgress();
    long remainingNanos = estimateRemainingNanos();
    long overdueNanos =
        services.getNanoTime()
            + remainingNanos
            + Math.max(progress.getLookaheadNanos() / 2, remainingNanos);
    if (hasAnnounced ? latestAnnouncedNanos <= overdueNanos : !isFirstForecastDue(remainingNanos)) {
      return;
    }
    hasAnnounced = true;
    latestAnnouncedNanos = services.getNanoTime();
    table
        .groupRemoteSlices()
        .forEach((owner, slices) -> {
          long announcedNanos = announcedIdleNanosByOwner.getOrDefault(owner, Long.MAX_VALUE);
          if (announcedNanos > overdueNanos) {
            Thief thief = describeThief(slices, remainingNanos);
            services.messenger().send(owner, ExactMessage.newBuilder().setForecast(thief));
            announcedNanos = services.getNanoTime() + remainingNanos;
          }
          recordAnnouncement(owner, announcedNanos);
        });
  }

  /** Called on each tick during which this member has no exact work. */
  void onWaitTick() {
    requestedNanosByVictim.keySet().forEach(services.monitor()::probeIfSilent);
  }

  void onOffer(int victim, int round, Offer offer) {
    if (round != scheduler.getRound()) {
      return;
    }
    long remainingNanos = estimateRemainingNanos();
    Thief thief = describeThief(table.listRemoteSlices(victim), remainingNanos);
    boolean accepts = remainingNanos <= offer.getMaxBusyNanos();
    if (accepts) {
      thief.getPartitionsList().forEach(scheduler::prefetchPartition);
      requestedNanosByVictim.put(victim, offer.getWorkNanos());
    }
    recordAnnouncement(victim, services.getNanoTime() + estimateRemainingNanos());
    StealRequest.Builder request =
        StealRequest.newBuilder()
            .setThief(thief)
            .setEchoedNanos(offer.getSentNanos())
            .setDeclined(!accepts);
    services.messenger().send(victim, ExactMessage.newBuilder().setStealRequest(request));
  }

  void onGrant(int victim, Grant grant, ByteBuffer caches) {
    int position = caches.position();
    List<Slice<M>> slices = new ArrayList<>();
    for (GrantedSlice granted : grant.getSlicesList()) {
      Slice<M> slice = table.getSlice(granted.getSlice());
      slices.add(slice);
      slice.acquireOwnership(granted.getFirstRound());
      if (granted.hasCacheBytes()) {
        ByteBuffer cache =
            caches.slice(position, granted.getCacheBytes()).order(ByteOrder.LITTLE_ENDIAN);
        slice.getMapper().acceptCache(cache, granted.getFirstRound() - 1, grant.getMinimalCaches());
      }
      position += granted.getCacheBytes();
      scheduler.updatePendingSlice(slice);
    }
    grant.getDeclinedSlicesList().stream()
        .map(table::getSlice)
        .forEach(slice -> {
          slice.setClaimed(false);
          scheduler.updatePendingSlice(slice);
        });
    if (!grant.getAnswersClaim()) {
      table.recordReassignments(slices, victim);
      requestedNanosByVictim.remove(victim);
    }
  }

  private boolean isFirstForecastDue(long remainingNanos) {
    RoundProgress progress = scheduler.getProgress();
    return scheduler.getQueue().isEmpty()
        || (progress.isMeasured()
            && progress.getElapsedNanos()
                > Math.max(MIN_NANOS_BEFORE_FORECAST, remainingNanos / 3));
  }

  private void recordAnnouncement(int owner, long idleNanos) {
    announcedIdleNanosByOwner.put(owner, idleNanos);
    latestAnnouncedNanos = Math.max(latestAnnouncedNanos, idleNanos);
  }

  private long estimateRemainingNanos() {
    return scheduler.estimateRemainingNanos()
        + services.monitor().sumOverResponsiveMembers(requestedNanosByVictim);
  }

  private Thief describeThief(List<Slice<M>> slices, long remainingNanos) {
    RoundProgress progress = scheduler.getProgress();
    Thief.Builder thief = Thief.newBuilder();
    SequencedSet<Integer> partitions = new LinkedHashSet<>();
    for (Slice<M> slice : slices) {
      if (scheduler.getCacheAge(slice) != SliceMapper.NO_CACHE_AGE) {
        thief.putCacheAges(slice.getId(), scheduler.getCacheAge(slice));
      }
      if (table.isHome(slice)) {
        partitions.addFirst(table.getPartition(slice));
      } else {
        partitions.add(table.getPartition(slice));
      }
    }
    return thief
        .setRemainingNanos(remainingNanos)
        .setRebuildNanos((long) (assumedSlowdown * (double) progress.getRebuildNanos()))
        .addAllPartitions(partitions)
        .setSliceNanos(progress.isMeasured() ? progress.getSliceNanos() : 0)
        .setThreadCount(services.context().getThreadCount())
        .setDetectedLag(lagDetector.hasDetectedLag())
        .build();
  }
}
