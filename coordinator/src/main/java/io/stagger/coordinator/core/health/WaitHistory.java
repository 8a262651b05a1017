package io.stagger.coordinator.core.health;

import io.stagger.coordinator.core.term.Term;
import io.stagger.transport.proto.WaitReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The ticks in which other workers have waited for one worker, by the intervals between its
 * heartbeats. A tick counts if two peers have waited in it, since one may be at fault itself.
 */
final class WaitHistory {
  /** Waits in a smaller share of the time reduce the excess. */
  private static final double TOLERATED_SHARE = 0.35;

  /** One interval adds at most this share of the limit, so that a single pause stays below it. */
  private static final double MAX_INTERVAL_SHARE = 0.55;

  /** A heartbeat interval, within which a wait is reported. */
  private static final long REPORT_DELAY_TICKS = 5;

  /** An interval takes late reports for this long. */
  static final long RECENT_TICKS = Duration.ofSeconds(3).dividedBy(Term.TICK_INTERVAL);

  /**
   * A period with more than the tolerated share of waits: a cumulative sum that restarts at 0.
   *
   * @param excessTicks the waited ticks beyond that share
   * @param baseline the worker's counters from before the period, and before the stall that led to
   *     it
   * @param isStalled whether at least one peer has waited for most of the last interval
   */
  record Episode(
      double excessTicks,
      long waitedTicks,
      long startTick,
      WaitReport baseline,
      boolean isStalled) {}

  private static final class Interval {
    private final long startTick;
    private final WaitReport counters;

    /** The messages of the previous interval may still be queued in this one. */
    private final WaitReport previousCounters;

    private final Map<Long, Long> firstPeerByTick = new HashMap<>();
    private final Set<Long> waitedTicks = new HashSet<>();
    private long endTick = Long.MAX_VALUE;

    Interval(long startTick, WaitReport counters, WaitReport previousCounters) {
      this.startTick = startTick;
      this.counters = counters;
      this.previousCounters = previousCounters;
    }
  }

  private final Deque<Interval> intervals = new ArrayDeque<>();
  private final Map<Long, Long> lastTickByLatePeer = new LinkedHashMap<>();

  /** The episode at the start of {@link #intervals}. */
  private Episode earlierEpisode;

  private long lastWaitedTick;
  private long lastSingleWaitTick;

  WaitHistory(long tick, WaitReport counters) {
    intervals.add(new Interval(tick, counters, counters));
    earlierEpisode = new Episode(0, 0, tick, counters, false);
  }

  WaitReport getCounters() {
    return intervals.getLast().counters;
  }

  long getLastHeartbeatTick() {
    return intervals.getLast().startTick;
  }

  void recordHeartbeat(long tick, WaitReport counters) {
    intervals.getLast().endTick = tick;
    intervals.add(new Interval(tick, counters, getCounters()));
  }

  /** Records a late echo between this worker and {@code peer}, whichever of them is at fault. */
  void recordLatePeer(long peer, long tick) {
    lastTickByLatePeer.put(peer, tick);
  }

  int countLatePeers() {
    return lastTickByLatePeer.size();
  }

  List<Long> listLatePeers() {
    return List.copyOf(lastTickByLatePeer.keySet());
  }

  /** {@code endTick} is exclusive. */
  void recordWait(long peer, long startTick, long endTick) {
    for (Interval interval : intervals) {
      long lastTick = Math.min(endTick, interval.endTick) - 1;
      for (long tick = Math.max(startTick, interval.startTick); tick <= lastTick; tick++) {
        lastSingleWaitTick = Math.max(lastSingleWaitTick, tick);
        Long firstPeer = interval.firstPeerByTick.putIfAbsent(tick, peer);
        if (firstPeer != null && firstPeer != peer) {
          interval.waitedTicks.add(tick);
          lastWaitedTick = Math.max(lastWaitedTick, tick);
        }
      }
    }
  }

  /** Returns whether the waits still go on, as far as the reports can tell. */
  boolean isAwaited(long tick) {
    return tick - lastWaitedTick <= REPORT_DELAY_TICKS;
  }

  /** As {@link #isAwaited}, but one peer is enough. */
  boolean isAwaitedByAnyPeer(long tick) {
    return tick - lastSingleWaitTick <= REPORT_DELAY_TICKS;
  }

  /** Ends the episode. The late peers stay, since they decide the attribution of further waits. */
  void clearWaits(long tick) {
    for (Interval interval : intervals) {
      interval.firstPeerByTick.clear();
      interval.waitedTicks.clear();
    }
    earlierEpisode = new Episode(0, 0, tick, getCounters(), false);
  }

  /** Counts the waited ticks since the last heartbeat, whose load is not known yet. */
  int countWaitsSinceHeartbeat() {
    return intervals.getLast().waitedTicks.size();
  }

  /** Counts the recent ticks in which any peer has waited. */
  int countRecentWaits() {
    return intervals.stream().mapToInt(interval -> interval.firstPeerByTick.size()).sum();
  }

  /** Returns the current episode, and discards the details that are no longer recent. */
  Episode updateEpisode(long tick, double limitTicks) {
    lastTickByLatePeer.values().removeIf(lastTick -> tick - lastTick > RECENT_TICKS);
    while (intervals.getFirst().endTick < tick - RECENT_TICKS) {
      earlierEpisode = extendEpisode(earlierEpisode, intervals.removeFirst(), tick, limitTicks);
    }
    // The ticks after the last reported wait may have waits that are not reported yet.
    long endTick = isAwaited(tick) ? lastWaitedTick + 1 : tick;
    Episode episode = earlierEpisode;
    for (Interval interval : intervals) {
      episode = extendEpisode(episode, interval, endTick, limitTicks);
    }
    return episode;
  }

  private static Episode extendEpisode(
      Episode episode, Interval interval, long endTick, double limitTicks) {
    Episode start =
        episode.excessTicks() > 0
            ? episode
            : new Episode(
                0,
                0,
                interval.startTick,
                episode.isStalled() ? episode.baseline() : interval.previousCounters,
                episode.isStalled());
    long tickCount = Math.max(0, Math.min(endTick, interval.endTick) - interval.startTick);
    int waitedCount = interval.waitedTicks.size();
    double excessTicks =
        Math.min(waitedCount - TOLERATED_SHARE * tickCount, MAX_INTERVAL_SHARE * limitTicks);
    return new Episode(
        start.excessTicks() + excessTicks,
        start.waitedTicks() + waitedCount,
        start.startTick(),
        start.baseline(),
        tickCount == 0 ? start.isStalled() : 2L * interval.firstPeerByTick.size() > tickCount);
  }
}
