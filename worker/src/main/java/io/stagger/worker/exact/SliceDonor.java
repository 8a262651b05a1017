package io.stagger.worker.exact;

import io.stagger.worker.exact.GrantPolicy.Plan;
import io.stagger.worker.exact.proto.Claim;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Grant;
import io.stagger.worker.exact.proto.GrantedSlice;
import io.stagger.worker.exact.proto.Offer;
import io.stagger.worker.exact.proto.Thief;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The giving side of reassignment. It grants slices that have not started to idle members, when
 * they would otherwise wait for this one. A granted slice stays with its new owner in later rounds,
 * and returns by the same protocol.
 */
final class SliceDonor<M> {
  /** A member's announcement or request, with the local time at which it runs out of work. */
  private record Request(int member, int round, Thief thief, long idleNanos) {}

  private final StageServices services;
  private final SliceTable<M> table;
  private final SliceScheduler<M> scheduler;
  private final GrantPolicy<M> policy;

  /** The idle members that have no current offer from this one. */
  private final Map<Integer, Request> idleThieves = new TreeMap<>();

  /** The steal requests that wait for the active transfer of caches to end. */
  private final List<Request> queuedRequests = new ArrayList<>();

  SliceDonor(StageServices services, SliceTable<M> table, SliceScheduler<M> scheduler) {
    this.services = services;
    this.table = table;
    this.scheduler = scheduler;
    policy = new GrantPolicy<>(services, table, scheduler);
  }

  void onIdle(int member, int round, Thief thief) {
    idleThieves.put(member, createRequest(member, round, thief));
    serveThieves();
  }

  void onStealRequest(int member, int round, Thief thief) {
    queuedRequests.add(createRequest(member, round, thief));
    serveThieves();
  }

  /** Answers the requests that need not wait, and makes offers to idle members. */
  void serveThieves() {
    int queuedTransferCount = 0;
    for (Request request : List.copyOf(queuedRequests)) {
      Plan<M> plan = planGrant(request, queuedTransferCount);
      if (plan.movesCaches() && policy.isTransferring()) {
        queuedTransferCount++;
      } else {
        queuedRequests.remove(request);
        grantSlices(request, plan);
      }
    }
    idleThieves.values().removeIf(request -> request.round() < scheduler.getRound());
    for (Request request : List.copyOf(idleThieves.values())) {
      if (!planGrant(request, queuedTransferCount).slices().isEmpty()) {
        idleThieves.remove(request.member());
        Offer.Builder offer =
            Offer.newBuilder().setRemainingNanos(scheduler.estimateRemainingNanos());
        services.messenger().send(request.member(), ExactMessage.newBuilder().setOffer(offer));
      }
    }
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

  private Request createRequest(int member, int round, Thief thief) {
    return new Request(member, round, thief, services.getNanoTime() + thief.getRemainingNanos());
  }

  private Plan<M> planGrant(Request request, int queuedTransferCount) {
    // A slice granted to a member that is already lost would have no owner.
    if (request.round() != scheduler.getRound()
        || !services.monitor().isResponsive(request.member())) {
      return new Plan<>(List.of(), false);
    }
    long thiefBusyNanos = Math.max(0, request.idleNanos() - services.getNanoTime());
    return policy.planGrant(request.thief(), thiefBusyNanos, queuedTransferCount);
  }

  private void grantSlices(Request request, Plan<M> plan) {
    List<Slice<M>> slices = plan.slices();
    if (plan.movesCaches()) {
      startTransfer(request, slices);
    }
    if (slices.isEmpty()) {
      idleThieves.putIfAbsent(request.member(), request);
    } else {
      policy.recordGrant(slices);
      slices.forEach(slice -> releaseSlice(slice, request.member()));
      scheduler.updatePendingSlices();
    }
    if (!plan.movesCaches()) {
      services
          .messenger()
          .send(request.member(), createGrant(request, slices, List.of(), List.of()));
    }
  }

  private void startTransfer(Request request, List<Slice<M>> slices) {
    List<Slice<M>> cachedSlices = slices.stream().filter(policy::hasCurrentCache).toList();

    Runnable onDelivered =
        () -> {
          policy.recordTransferEnd(cachedSlices.size());
          serveThieves();
        };
    policy.recordTransferStart();
    scheduler.encodeCaches(
        cachedSlices,
        caches ->
            services
                .messenger()
                .send(
                    request.member(),
                    createGrant(request, slices, cachedSlices, caches),
                    RowCodec.concatenateBuffers(caches),
                    onDelivered));
  }

  /** The home keeps its stale cache, which shortens a later rebuild. A borrower frees its own. */
  private void releaseSlice(Slice<M> slice, int member) {
    slice.releaseOwnership(member);
    if (!table.isHome(slice)) {
      slice.setMapper(new SliceMapper<>());
    }
  }

  private ExactMessage.Builder createGrant(
      Request request,
      List<Slice<M>> slices,
      List<Slice<M>> cachedSlices,
      List<ByteBuffer> caches) {
    Grant.Builder grant = Grant.newBuilder();
    for (Slice<M> slice : slices) {
      GrantedSlice.Builder granted =
          grant.addSlicesBuilder().setSlice(slice.getId()).setFirstRound(request.round());
      if (cachedSlices.contains(slice)) {
        granted.setCacheBytes(caches.get(cachedSlices.indexOf(slice)).remaining());
      }
    }
    grant.setRemainingNanos(slices.isEmpty() ? 0 : scheduler.estimateRemainingNanos());
    return ExactMessage.newBuilder().setGrant(grant);
  }
}
