package io.stagger.worker.exact.reassignment;

import io.stagger.worker.exact.map.PartitionLoader;
import io.stagger.worker.exact.map.SliceScheduler;
import io.stagger.worker.exact.map.SliceTable;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.ExactMessage;
import java.nio.ByteBuffer;

/**
 * One member's part in moving slices: as a thief, a victim and a claimant. Without reassignment it
 * sends no message, and so receives none.
 */
public final class Reassignment<M> {
  private static final int MIN_TICKS_PER_REPLICA_SCAN = 4;

  /** Keeps the cost of the scans constant as the cluster grows. */
  private static final int SCANNED_PARTITIONS_PER_TICK = 1000;

  private final boolean isEnabled;
  private final int ticksPerScan;
  private final SliceTable<M> table;
  private final SliceThief<M> thief;
  private final SliceVictim<M> victim;
  private final SliceClaimant<M> claimant;
  private final ReplicaPusher pusher;
  private long tickCount;

  public Reassignment(
      StageServices services,
      SliceTable<M> table,
      PartitionLoader loader,
      SliceScheduler<M> scheduler) {
    this.table = table;
    isEnabled = services.options().reassigns();
    ticksPerScan =
        Math.max(
            MIN_TICKS_PER_REPLICA_SCAN,
            services.layout().partitionCount() / SCANNED_PARTITIONS_PER_TICK);
    LagDetector lagDetector = new LagDetector(services.options().lagPercent());
    thief = new SliceThief<>(services, table, scheduler, lagDetector);
    victim = new SliceVictim<>(services, table, scheduler, lagDetector);
    claimant = new SliceClaimant<>(services, table, scheduler);
    pusher = new ReplicaPusher(services, loader, scheduler);
  }

  public void startRound() {
    if (isEnabled) {
      thief.startRound();
      victim.startRound();
    }
  }

  public void onMessage(int sender, ExactMessage message, ByteBuffer payload) {
    int round = message.getSenderRound();
    switch (message.getBodyCase()) {
      case FORECAST -> victim.onForecast(sender, round, message.getForecast());
      case STEAL_REQUEST -> victim.onStealRequest(sender, round, message.getStealRequest());
      case CLAIM -> victim.onClaim(sender, message.getClaim());
      case OFFER -> thief.onOffer(sender, round, message.getOffer());
      case GRANT -> thief.onGrant(sender, message.getGrant(), payload);
      case REPLICA_REQUEST -> pusher.onRequest(sender, round, message.getReplicaRequest());
      default ->
          throw new IllegalArgumentException(message.getBodyCase() + " is no reassignment message");
    }
  }

  /** {@code member} was suspected, and has now sent a message in {@code round}. */
  public void onSuspicionEnd(int member, int round) {
    claimant.onSuspicionEnd(member, round);
  }

  public void sendForecastsIfDue() {
    if (isEnabled) {
      thief.sendForecastsIfDue();
    }
  }

  public void sendOffers() {
    victim.sendOffers();
  }

  public boolean isExpectingGrant() {
    return thief.isExpectingGrant();
  }

  /**
   * Makes new replicas stealable. Those that the layout assigns to this member are polled on every
   * tick. The periodic scan finds the others, which hedged writes and repairs create.
   */
  public void onTick() {
    if (isEnabled) {
      boolean hasNewReplica = pusher.pollMissingReplicas();
      if ((tickCount++ % ticksPerScan == 0 || hasNewReplica) && table.discoverReplicas()) {
        thief.repeatAnnouncement();
      }
    }
  }

  /** Called on each tick during which this member has no exact work. */
  public void onWaitTick() {
    if (isEnabled) {
      thief.onWaitTick();
      claimant.onWaitTick();
    }
  }
}
