package io.stagger.worker.exact.member;

import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Signal;
import io.stagger.worker.stage.StageContext;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;

/**
 * Suspects members that do not answer a probe, long before a coordinator declares them lost. A
 * wrong suspicion only duplicates work.
 *
 * <p>A peer goes from <em>responsive</em> to <em>probed</em> when this member waits and has not
 * heard from it, from there to <em>suspected</em> on a timeout, and back to responsive on any
 * message. Time is counted in ticks, so a pause of this member causes no suspicion.
 */
public final class PeerMonitor {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  private static final int SILENT_TICKS_BEFORE_PROBE = 4;
  private static final int MIN_TIMEOUT_TICKS = 6;
  private static final int MAX_ROUND_SHARE_TICKS = 30;

  /** A longer round trip indicates a pause of the peer, and says nothing about the load. */
  private static final int MAX_ROUND_TRIP_TICKS = 40;

  private static final double ROUND_TRIP_DECAY_PER_TICK = 0.99;

  private final StageContext context;
  private final Messenger messenger;
  private final long[] lastMessageTicks;
  private final long[] probeTicks;
  private final BitSet probedMembers = new BitSet();
  private final BitSet suspectedMembers = new BitSet();
  private long tick;
  private long roundStartTick;
  private long previousRoundTicks;

  /** Starts high, because the first rounds share the links with the replication of the input. */
  private double peakRoundTripTicks = MIN_TIMEOUT_TICKS;

  PeerMonitor(StageContext context, Messenger messenger) {
    this.context = context;
    this.messenger = messenger;
    lastMessageTicks = new long[context.getAssignment().getMembersCount()];
    probeTicks = new long[lastMessageTicks.length];
  }

  public void startRound() {
    previousRoundTicks = tick - roundStartTick;
    roundStartTick = tick;
  }

  public boolean isSuspected(int member) {
    return suspectedMembers.get(member) && context.getPlacement().isLive(member);
  }

  public boolean isResponsive(int member) {
    return !suspectedMembers.get(member) && context.getPlacement().isLive(member);
  }

  public long sumOverResponsiveMembers(Map<Integer, Long> valuesByMember) {
    long sum = 0;
    for (Map.Entry<Integer, Long> entry : valuesByMember.entrySet()) {
      sum += isResponsive(entry.getKey()) ? entry.getValue() : 0;
    }
    return sum;
  }

  public int[] listSuspectedMembers() {
    return suspectedMembers.stream().filter(this::isSuspected).toArray();
  }

  public int getTimeoutTicks() {
    return Math.max(
        Math.clamp(previousRoundTicks / 8, MIN_TIMEOUT_TICKS, MAX_ROUND_SHARE_TICKS),
        (int) (3 * peakRoundTripTicks));
  }

  /** Records a message from {@code member}, and returns whether that ended a suspicion. */
  public boolean recordMessage(int member) {
    lastMessageTicks[member] = tick;
    if (probedMembers.get(member) && tick - probeTicks[member] <= MAX_ROUND_TRIP_TICKS) {
      peakRoundTripTicks = Math.max(peakRoundTripTicks, (double) (tick - probeTicks[member]));
    }
    probedMembers.clear(member);
    boolean wasSuspected = suspectedMembers.get(member);
    suspectedMembers.clear(member);
    return wasSuspected;
  }

  public void probeIfSilent(int member) {
    if (member != context.getMemberIndex()
        && context.getPlacement().isLive(member)
        && !probedMembers.get(member)
        && tick - lastMessageTicks[member] >= getProbeIntervalTicks()) {
      probedMembers.set(member);
      probeTicks[member] = tick;
      messenger.send(member, ExactMessage.newBuilder().setProbe(Signal.getDefaultInstance()));
    }
  }

  public void answerProbe(int member) {
    messenger.send(member, ExactMessage.newBuilder().setProbeReply(Signal.getDefaultInstance()));
  }

  /** Advances the clock by one tick, and returns whether a suspicion began. */
  public boolean advanceTick() {
    tick++;
    peakRoundTripTicks *= ROUND_TRIP_DECAY_PER_TICK;
    int suspectedCount = suspectedMembers.cardinality();
    probedMembers.stream()
        .filter(member -> tick - probeTicks[member] >= getTimeoutTicks())
        .forEach(suspectedMembers::set);
    return suspectedMembers.cardinality() > suspectedCount;
  }

  /** Grows with the round and the round trip, so probes add little to an overloaded cluster. */
  private int getProbeIntervalTicks() {
    long roundTicks = Math.max(previousRoundTicks, tick - roundStartTick);
    return Math.clamp(
        Math.max(roundTicks / 6, (long) (2 * peakRoundTripTicks)),
        SILENT_TICKS_BEFORE_PROBE,
        MAX_ROUND_SHARE_TICKS);
  }
}
