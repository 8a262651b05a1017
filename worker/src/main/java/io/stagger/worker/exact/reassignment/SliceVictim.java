package io.stagger.worker.exact.reassignment;

import io.stagger.worker.exact.map.Forecast;
import io.stagger.worker.exact.map.Slice;
import io.stagger.worker.exact.map.SliceScheduler;
import io.stagger.worker.exact.map.SliceTable;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.Claim;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Grant;
import io.stagger.worker.exact.proto.GrantedSlice;
import io.stagger.worker.exact.proto.Offer;
import io.stagger.worker.exact.proto.StealRequest;
import io.stagger.worker.exact.proto.Thief;
import io.stagger.worker.exact.reassignment.GrantPolicy.Plan;
import io.stagger.worker.stage.PayloadFragments;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The giving side of reassignment. It grants slices that have not started to members that would
 * otherwise wait for this one. A granted slice stays with its new owner in later rounds, and
 * returns by the same protocol.
 *
 * <p>A thief's forecast leads to an offer, the offer to a request with a newer forecast, and a
 * request that does not decline to a grant, which may be empty. The thief may then get another
 * offer.
 */
final class SliceVictim<M> {
  private final StageServices services;
  private final SliceTable<M> table;
  private final SliceScheduler<M> scheduler;
  private final GrantPolicy<M> policy;
  private final LagDetector lagDetector;

  /** The time that each unanswered offer of this round would save this member. */
  private final Map<Integer, Long> offeredNanosByMember = new HashMap<>();

  SliceVictim(
      StageServices services,
      SliceTable<M> table,
      SliceScheduler<M> scheduler,
      LagDetector lagDetector) {
    this.services = services;
    this.table = table;
    this.scheduler = scheduler;
    this.lagDetector = lagDetector;
    policy = new GrantPolicy<>(services, scheduler);
  }

  void startRound() {
    offeredNanosByMember.clear();
    lagDetector.startRound();
    table
        .streamSlices()
        .filter(slice -> !scheduler.isBusy(slice) && scheduler.canEncodeCache(slice))
        .findFirst()
        .ifPresent(this::measureCache);
  }

  void onForecast(int member, int round, Thief thief) {
    scheduler
        .getQueue()
        .recordForecast(Forecast.fromMessage(member, round, thief, services.getNanoTime()));
    sendOffers();
  }

  void onStealRequest(int member, int round, StealRequest request) {
    long nowNanos = services.getNanoTime();
    Forecast forecast = Forecast.fromMessage(member, round, request.getThief(), nowNanos);
    scheduler.getQueue().recordForecast(forecast);
    offeredNanosByMember.remove(member);
    if (!request.getDeclined()) {
      Plan<M> plan = planGrant(RoundProjection.create(services, scheduler), forecast, 0);
      sendGrant(forecast, plan, request.getEchoedNanos());
      for (Slice<M> slice : plan.slices()) {
        table.releaseSlice(slice, member, true);
        scheduler.updatePendingSlice(slice);
      }
      scheduler.getQueue().recordForecast(forecast.addWork(nowNanos, plan.addedNanos()));
    }
    sendOffers();
  }

  /** Makes offers to the members that will soon be idle, the earliest first. */
  void sendOffers() {
    if (scheduler.getQueue().isEmpty()) {
      return;
    }
    RoundProjection projection = RoundProjection.create(services, scheduler);
    scheduler.getProgress().recordPeerSliceNanos(projection.meanSliceNanos());
    if (!lagDetector.allowsGrants(projection) || projection.getLagNanos() <= 0) {
      return;
    }
    long offeredNanos = services.monitor().sumOverResponsiveMembers(offeredNanosByMember);
    List<Forecast> forecasts = new ArrayList<>(projection.forecasts());
    forecasts.removeIf(forecast -> offeredNanosByMember.containsKey(forecast.member()));
    forecasts.sort(Comparator.comparingLong(Forecast::idleNanos));
    for (Forecast forecast : forecasts) {
      if (!policy.isOfferDue(projection, forecast, offeredNanos)) {
        return;
      }
      Plan<M> plan = planGrant(projection, forecast, offeredNanos);
      if (!plan.slices().isEmpty()) {
        Offer.Builder offer =
            Offer.newBuilder()
                .setMaxBusyNanos(plan.maxBusyNanos())
                .setWorkNanos(plan.addedNanos())
                .setSentNanos(projection.nowNanos());
        services.messenger().send(forecast.member(), ExactMessage.newBuilder().setOffer(offer));
        offeredNanosByMember.put(forecast.member(), plan.savedNanos());
        offeredNanos += plan.savedNanos();
      }
    }
  }

  /** Gives up the claimed slices: the claimant has newer caches. */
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
        table.releaseSlice(slice, member, false);
      }
    }
    services.messenger().send(member, ExactMessage.newBuilder().setGrant(grant));
    scheduler.updatePendingSlices();
  }

  /** Runs in every round, because an algorithm may add or drop parts of its cache. */
  private void measureCache(Slice<M> slice) {
    scheduler.encodeCaches(
        List.of(slice), false, caches -> policy.setCacheBytes(caches.getFirst().remaining()));
  }

  private Plan<M> planGrant(RoundProjection projection, Forecast forecast, long offeredNanos) {
    // A slice granted to a member that is already lost would have no owner.
    return forecast.round() == scheduler.getRound()
            && services.monitor().isResponsive(forecast.member())
        ? policy.planGrant(projection, forecast, offeredNanos)
        : Plan.createEmpty();
  }

  private void sendGrant(Forecast request, Plan<M> plan, long offerNanos) {
    List<Slice<M>> cachedSlices = plan.slices().stream().filter(scheduler::canEncodeCache).toList();
    Consumer<List<ByteBuffer>> onEncoded =
        caches -> {
          policy.recordHandover(services.getNanoTime() - offerNanos);
          services
              .messenger()
              .send(
                  request.member(),
                  createGrant(request, plan, cachedSlices, caches),
                  PayloadFragments.concatenateBuffers(caches));
        };
    if (cachedSlices.isEmpty()) {
      onEncoded.accept(List.of());
    } else {
      scheduler.encodeCaches(cachedSlices, !plan.movesCaches(), onEncoded);
    }
  }

  private ExactMessage.Builder createGrant(
      Forecast request, Plan<M> plan, List<Slice<M>> cachedSlices, List<ByteBuffer> caches) {
    Grant.Builder grant = Grant.newBuilder().setMinimalCaches(!plan.movesCaches());
    for (Slice<M> slice : plan.slices()) {
      GrantedSlice.Builder granted =
          grant.addSlicesBuilder().setSlice(slice.getId()).setFirstRound(request.round());
      if (cachedSlices.contains(slice)) {
        granted.setCacheBytes(caches.get(cachedSlices.indexOf(slice)).remaining());
      }
    }
    return ExactMessage.newBuilder().setGrant(grant);
  }
}
