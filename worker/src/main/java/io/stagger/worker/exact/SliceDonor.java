package io.stagger.worker.exact;

import io.stagger.worker.exact.proto.Claim;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Grant;
import io.stagger.worker.exact.proto.GrantedSlice;
import io.stagger.worker.exact.proto.Offer;
import io.stagger.worker.exact.proto.Thief;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The giving side of reassignment. It grants slices that have not started to idle members, when
 * they would otherwise wait for this one. A granted slice stays with its new owner in later rounds,
 * and returns by the same protocol.
 */
final class SliceDonor<M> {

  private record IdleThief(int round, Thief description) {}

  private final StageServices services;
  private final SliceTable<M> table;

  private final SliceScheduler<M> scheduler;
  private final GrantPolicy<M> policy;

  /** The idle members that have no current offer from this one. */
  private final Map<Integer, IdleThief> idleThieves = new TreeMap<>();

  SliceDonor(
      StageServices services,
      SliceTable<M> table,
      PartitionLoader loader,
      SliceScheduler<M> scheduler) {
    this.services = services;
    this.table = table;

    this.scheduler = scheduler;
    policy = new GrantPolicy<>(services, table, loader, scheduler);
  }

  void onIdle(int member, int round, Thief thief) {
    idleThieves.put(member, new IdleThief(round, thief));
  }

  void offerWorkIfLagging() {
    idleThieves.values().removeIf(thief -> thief.round() < scheduler.getRound());
    if (idleThieves.isEmpty() || scheduler.getPendingSlices().isEmpty()) {
      return;
    }

    Iterator<Map.Entry<Integer, IdleThief>> entries = idleThieves.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Integer, IdleThief> entry = entries.next();
      if (entry.getValue().round() == scheduler.getRound()
          && !policy.selectSlices(entry.getValue().description()).isEmpty()) {
        Offer.Builder offer = Offer.newBuilder().setRemainingNanos(policy.estimateRemainingNanos());
        services.messenger().send(entry.getKey(), ExactMessage.newBuilder().setOffer(offer));
        entries.remove();
      }
    }
  }

  void onStealRequest(int member, int round, Thief thief) {
    List<Slice<M>> slices = round == scheduler.getRound() ? policy.selectSlices(thief) : List.of();
    List<Slice<M>> cachedSlices = slices.stream().filter(policy::hasCurrentCache).toList();
    IdleThief requester = new IdleThief(round, thief);
    if (!cachedSlices.isEmpty() && policy.shouldMoveCaches()) {
      policy.recordTransferStart();
      scheduler.encodeCaches(
          cachedSlices, caches -> sendGrant(member, requester, slices, cachedSlices, caches));
    } else {
      if (!cachedSlices.isEmpty()) {
        policy.recordRebuild();
      }
      sendGrant(member, requester, slices, List.of(), List.of());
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
      grant.setRemainingNanos(policy.estimateRemainingNanos());
    }
    ExactMessage.Builder message = ExactMessage.newBuilder().setGrant(grant);
    if (caches.isEmpty()) {
      services.messenger().send(member, message);
    } else {
      services
          .messenger()
          .send(member, message, RowCodec.concatenateBuffers(caches), policy::recordTransferEnd);
    }
  }
}
