package io.stagger.worker.exact;

import io.stagger.worker.exact.proto.Claim;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Grant;
import io.stagger.worker.exact.proto.GrantedSlice;
import io.stagger.worker.exact.proto.Thief;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The receiving side of reassignment. When this member has no slice left to start, it tells the
 * members whose slices it could compute, and asks those that offer some, the slowest first. It
 * claims the slices of a suspected member without waiting for an answer.
 */
final class SliceThief<M> {
  private static final int NO_MEMBER = -1;

  /** A shorter round does not justify the messages of a forecast. */
  private static final long MIN_NANOS_BEFORE_FORECAST = Duration.ofMillis(15).toNanos();

  private static final long MAX_CLAIM_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final StageServices services;
  private final SliceTable<M> table;
  private final SliceScheduler<M> scheduler;
  private final Map<Integer, Long> remainingNanosByDonor = new TreeMap<>();
  private boolean hasSentForecast;
  private boolean hasAnnouncedIdle;
  private int requestedDonor = NO_MEMBER;

  SliceThief(StageServices services, SliceTable<M> table, SliceScheduler<M> scheduler) {
    this.services = services;
    this.table = table;
    this.scheduler = scheduler;
  }

  void startRound() {
    remainingNanosByDonor.clear();
    hasSentForecast = false;
    hasAnnouncedIdle = false;
    requestedDonor = NO_MEMBER;
  }

  /** Makes the announcements go out again, because this member has new replicas. */
  void repeatAnnouncement() {
    hasAnnouncedIdle = false;
    hasSentForecast = false;
  }

  boolean isExpectingGrant() {
    return requestedDonor != NO_MEMBER && services.monitor().isResponsive(requestedDonor);
  }

  /** Sends the round's forecast once a quarter of the estimated time has passed. */
  void sendForecastIfDue() {
    RoundProgress progress = scheduler.getProgress();
    long remainingNanos = scheduler.estimateRemainingNanos();
    if (!hasSentForecast
        && remainingNanos > 0
        && progress.getElapsedNanos() > Math.max(MIN_NANOS_BEFORE_FORECAST, remainingNanos / 3)) {
      hasSentForecast = true;
      announceToOwners(thief -> ExactMessage.newBuilder().setForecast(thief));
    }
  }

  void requestWorkIfIdle() {
    if (!scheduler.getPendingSlices().isEmpty() || isExpectingGrant()) {
      return;
    }
    if (!hasAnnouncedIdle) {
      hasAnnouncedIdle = true;
      announceToOwners(thief -> ExactMessage.newBuilder().setIdle(thief));
    }
    if (!remainingNanosByDonor.isEmpty()) {
      requestedDonor =
          Collections.max(remainingNanosByDonor.entrySet(), Map.Entry.comparingByValue()).getKey();
      remainingNanosByDonor.remove(requestedDonor);

      Thief thief = describeThief(groupRemoteSlices().getOrDefault(requestedDonor, List.of()));
      services.messenger().send(requestedDonor, ExactMessage.newBuilder().setStealRequest(thief));
    }
  }

  /** Called on each tick during which this member has no exact work. */
  void onWaitTick() {
    groupRemoteSlices()
        .forEach((owner, slices) -> {
          services.monitor().probeIfSilent(owner);
          if (shouldClaim(owner, slices.size())) {
            claimSlices(owner, slices);
          }
        });
  }

  void onOffer(int donor, int round, long remainingNanos) {
    if (round == scheduler.getRound() && remainingNanos > 0) {
      remainingNanosByDonor.put(donor, remainingNanos);
    }
  }

  void onGrant(int donor, int round, Grant grant, ByteBuffer caches) {
    int position = caches.position();
    for (GrantedSlice granted : grant.getSlicesList()) {
      Slice<M> slice = table.getSlice(granted.getSlice());
      slice.acquireOwnership(granted.getFirstRound());
      if (granted.hasCacheBytes() && !slice.isClaimed()) {
        ByteBuffer cache =
            caches.slice(position, granted.getCacheBytes()).order(ByteOrder.LITTLE_ENDIAN);
        slice.setMapper(new SliceMapper<>(cache, granted.getFirstRound() - 1));
      }
      position += granted.getCacheBytes();
    }
    grant.getDeclinedSlicesList().forEach(id -> table.getSlice(id).setClaimed(false));
    if (!grant.getAnswersClaim()) {
      recordReassignments(
          grant.getSlicesList().stream().map(GrantedSlice::getSlice).toList(), donor);
      if (donor == requestedDonor) {
        requestedDonor = NO_MEMBER;
      }
      onOffer(donor, round, grant.getRemainingNanos());
    }
    scheduler.updatePendingSlices();
  }

  private void announceToOwners(Function<Thief, ExactMessage.Builder> createMessage) {
    groupRemoteSlices()
        .forEach((owner, slices) ->
            services.messenger().send(owner, createMessage.apply(describeThief(slices))));
  }

  /** Most stalls are short, so this member first waits as long as the rebuilds would take. */
  private boolean shouldClaim(int owner, int sliceCount) {
    long rebuildNanos =
        sliceCount
            * scheduler.getProgress().estimateRebuildNanos()
            / services.context().getThreadCount();
    return services.monitor().isSuspected(owner)
        && services.monitor().getOverdueNanos(owner)
            >= Math.min(rebuildNanos, MAX_CLAIM_DELAY_NANOS);
  }

  private void claimSlices(int owner, List<Slice<M>> slices) {
    slices.forEach(slice -> slice.setClaimed(true));
    List<Integer> ids = slices.stream().map(Slice::getId).toList();
    services
        .messenger()
        .send(owner, ExactMessage.newBuilder().setClaim(Claim.newBuilder().addAllSlices(ids)));
    recordReassignments(ids, owner);
    scheduler.updatePendingSlices();
  }

  private void recordReassignments(List<Integer> ids, int previousOwner) {
    ids.stream()
        .map(services.layout()::getPartition)
        .distinct()
        .forEach(partition -> services.context().recordReassignment(partition, previousOwner));
  }

  private Map<Integer, List<Slice<M>>> groupRemoteSlices() {
    return table
        .streamSlices()
        .filter(slice -> slice.isRemote() && !slice.isClaimed())
        .collect(Collectors.groupingBy(Slice::getRemoteOwner, TreeMap::new, Collectors.toList()));
  }

  private Thief describeThief(List<Slice<M>> slices) {
    long rebuildNanos = scheduler.getProgress().estimateRebuildNanos();
    return Thief.newBuilder()
        .setRemainingNanos(scheduler.estimateRemainingNanos())
        .setRebuildNanos(rebuildNanos)
        .addAllPartitions(slices.stream().map(table::getPartition).distinct().toList())
        .setSliceNanos(scheduler.getProgress().getSliceNanos())
        .setThreadCount(services.context().getThreadCount())
        .build();
  }
}
