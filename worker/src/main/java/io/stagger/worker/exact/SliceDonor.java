package io.stagger.worker.exact;

import io.stagger.worker.exact.proto.Claim;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Grant;
import io.stagger.worker.exact.proto.GrantedSlice;
import io.stagger.worker.exact.proto.Offer;
import io.stagger.worker.exact.proto.Thief;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The giving side of reassignment. It grants slices that have not started to idle members, when
 * they would otherwise wait for this one. A granted slice stays with its new owner in later rounds,
 * and returns by the same protocol.
 */
final class SliceDonor<M> {
  /** The least remaining time that justifies a grant: absolute, and as a share of the round. */
  private record LagThreshold(Duration minDuration, double minRoundShare) {}

  /** Exceeds the imbalance of a healthy cluster. The gap to the low one prevents oscillation. */
  private static final LagThreshold HIGH_THRESHOLD = new LagThreshold(Duration.ofMillis(15), 0.2);

  /** Applies once this member is known to be slow, and to slices that return to a healthy home. */
  private static final LagThreshold LOW_THRESHOLD = new LagThreshold(Duration.ofMillis(3), 0.01);

  private static final double SHEDDING_OWNED_SHARE = 0.9;
  private static final double SLOW_THIEF_FACTOR = 1.5;

  private record IdleThief(int round, Thief description) {}

  private final StageServices services;
  private final SliceTable<M> table;
  private final PartitionLoader loader;
  private final SliceScheduler<M> scheduler;
  private final RoundProgress progress;

  /** The idle members that have no current offer from this one. */
  private final Map<Integer, IdleThief> idleThieves = new TreeMap<>();

  SliceDonor(
      StageServices services,
      SliceTable<M> table,
      PartitionLoader loader,
      SliceScheduler<M> scheduler) {
    this.services = services;
    this.table = table;
    this.loader = loader;
    this.scheduler = scheduler;
    progress = scheduler.getProgress();
  }

  void onIdle(int member, int round, Thief thief) {
    idleThieves.put(member, new IdleThief(round, thief));
  }

  void offerWorkIfLagging() {
    idleThieves.values().removeIf(thief -> thief.round() < scheduler.getRound());
    if (idleThieves.isEmpty() || scheduler.getPendingSlices().isEmpty()) {
      return;
    }
    boolean isShedding = isShedding();
    Iterator<Map.Entry<Integer, IdleThief>> entries = idleThieves.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Integer, IdleThief> entry = entries.next();
      if (entry.getValue().round() == scheduler.getRound()
          && streamGrantable(entry.getValue().description(), isShedding).findAny().isPresent()) {
        Offer.Builder offer = Offer.newBuilder().setRemainingNanos(estimateRemainingNanos());
        services.messenger().send(entry.getKey(), ExactMessage.newBuilder().setOffer(offer));
        entries.remove();
      }
    }
  }

  void onStealRequest(int member, int round, Thief thief) {
    List<Slice<M>> slices =
        round == scheduler.getRound()
            ? streamGrantable(thief, isShedding()).limit(computeFairSliceCount(thief)).toList()
            : List.of();
    List<Slice<M>> cachedSlices =
        slices.stream()
            .filter(_ -> services.options().movesCaches())
            .filter(slice -> slice.getMapper().hasCacheOfRound(round - 1))
            .toList();
    if (cachedSlices.isEmpty()) {
      sendGrant(member, new IdleThief(round, thief), slices, cachedSlices, List.of());
    } else {
      scheduler.encodeCaches(
          cachedSlices,
          caches -> sendGrant(member, new IdleThief(round, thief), slices, cachedSlices, caches));
    }
    slices.forEach(slice -> releaseSlice(slice, member));
    scheduler.updatePendingSlices();
  }

  /** Gives up the claimed slices: the claimant has newer caches, or is about to. */
  void onClaim(int member, Claim claim) {
    Grant.Builder grant = Grant.newBuilder().setAnswersClaim(true);
    for (int id : claim.getSlicesList()) {
      Slice<M> slice = table.getSlice(id);
      if (slice.isRemote()) {
        grant.addDeclinedSlices(id);
      } else {
        int nextRound = scheduler.getRound() + (scheduler.hasStarted(slice) ? 1 : 0);
        grant
            .addSlicesBuilder()
            .setSlice(id)
            .setFirstRound(Math.max(nextRound, slice.getFirstOwnedRound()));
        releaseSlice(slice, member);
      }
    }
    services.messenger().send(member, ExactMessage.newBuilder().setGrant(grant));
    scheduler.updatePendingSlices();
  }

  private boolean isShedding() {
    return table.getOwnedShare() < SHEDDING_OWNED_SHARE;
  }

  private long estimateRemainingNanos() {
    return progress.estimateNanos(scheduler.getPendingSlices().size());
  }

  private boolean exceedsThreshold(LagThreshold threshold, Thief thief) {
    long remainingNanos = estimateRemainingNanos();
    long roundNanos = progress.getElapsedNanos() + remainingNanos;
    return remainingNanos > threshold.minDuration().toNanos() + thief.getSliceNanos()
        && remainingNanos > (long) (threshold.minRoundShare() * (double) roundNanos);
  }

  /** A slice that arrived in this round is never granted again before it has run. */
  private Stream<Slice<M>> streamGrantable(Thief thief, boolean isShedding) {
    if (!exceedsThreshold(LOW_THRESHOLD, thief)) {
      return Stream.empty();
    }
    boolean isFarBehind = exceedsThreshold(HIGH_THRESHOLD, thief);
    boolean isThiefSlow = thief.getSliceNanos() > SLOW_THIEF_FACTOR * progress.getSliceNanos();
    return scheduler.getPendingSlices().reversed().stream()
        .filter(slice -> isFarBehind || (!isThiefSlow && (isShedding || !table.isHome(slice))))
        .filter(slice -> slice.isOwnedIn(scheduler.getRound() - 1) && !scheduler.isBusy(slice))
        .filter(slice -> thief.getPartitionsList().contains(table.getPartition(slice)));
  }

  /** Returns the count at which both finish together if every possible thief takes as many. */
  private long computeFairSliceCount(Thief thief) {
    long thiefCount =
        scheduler.getPendingSlices().stream()
            .mapToInt(table::getPartition)
            .distinct()
            .flatMap(loader::streamOtherHolders)
            .distinct()
            .count();
    long nanosPerSlice =
        thief.getSliceNanos() / thief.getThreadCount()
            + progress.estimateNanos((int) Math.max(1, thiefCount));
    return Math.ceilDiv(estimateRemainingNanos(), Math.max(1, nanosPerSlice));
  }

  /** The home keeps its stale cache, which shortens a later rebuild. A borrower frees its own. */
  private void releaseSlice(Slice<M> slice, int member) {
    slice.releaseOwnership(member);
    if (!table.isHome(slice)) {
      slice.setMapper(new SliceMapper<>());
    }
  }

  private void sendGrant(
      int member,
      IdleThief thief,
      List<Slice<M>> slices,
      List<Slice<M>> cachedSlices,
      List<ByteBuffer> caches) {
    Grant.Builder grant = Grant.newBuilder();
    for (Slice<M> slice : slices) {
      GrantedSlice.Builder granted =
          grant.addSlicesBuilder().setSlice(slice.getId()).setFirstRound(thief.round());
      if (cachedSlices.contains(slice)) {
        granted.setCacheBytes(caches.get(cachedSlices.indexOf(slice)).remaining());
      }
    }
    if (slices.isEmpty()) {
      idleThieves.putIfAbsent(member, thief);
    } else {
      grant.setRemainingNanos(estimateRemainingNanos());
    }
    ExactMessage.Builder message = ExactMessage.newBuilder().setGrant(grant);
    services.messenger().send(member, message, RowCodec.concatenateBuffers(caches));
  }
}
