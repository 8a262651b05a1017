package io.stagger.storage.replication;

import io.stagger.transport.Peer;
import io.stagger.transport.runtime.EventLoop;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Distinguishes a paused or unreachable worker from a busy one. It pings the quiet peers of active
 * transfers, whose event loops answer however busy their disks are.
 */
final class SilenceDetector {
  private static final int PING_INTERVAL_TICKS = 2;
  private static final int MIN_LIMIT_TICKS = 6;
  private static final int MAX_LIMIT_TICKS = 5 * Ticker.TICKS_PER_SECOND;
  private static final int LIMIT_OVER_MEDIAN_DELAY = 4;

  /** A silent peer stays known for this long, so that later transfers are hedged at once. */
  private static final int RETENTION_TICKS = 30 * Ticker.TICKS_PER_SECOND;

  private static final class PeerState {
    int watchCount;
    int silentTicks;
    boolean suspected;

    /** The last wait for a reply that spanned a tick. */
    int replyDelayTicks;
  }

  private final Consumer<Peer> pingSender;
  private final Ticker ticker;
  private final Map<Peer, PeerState> peers = new LinkedHashMap<>();
  private int limitTicks = MIN_LIMIT_TICKS;

  SilenceDetector(EventLoop eventLoop, Consumer<Peer> pingSender) {
    this.pingSender = pingSender;
    ticker = new Ticker(eventLoop, this::checkPeers);
  }

  void addWatch(Peer peer) {
    peers.computeIfAbsent(peer, _ -> new PeerState()).watchCount++;
    ticker.ensureRunning();
  }

  /** A quiet peer whose transfer was late counts as silent until its next reply. */
  void removeWatch(Peer peer, boolean wasLate) {
    PeerState state = Objects.requireNonNull(peers.get(peer));
    state.watchCount--;
    state.suspected |= wasLate && state.silentTicks > PING_INTERVAL_TICKS;
  }

  void recordReply(Peer peer) {
    PeerState state = peers.get(peer);
    if (state != null && state.silentTicks > 0) {
      state.replyDelayTicks = state.silentTicks;
      state.silentTicks = 0;
      state.suspected = false;
    }
  }

  boolean isSilent(Peer peer) {
    PeerState state = peers.get(peer);
    return state != null && (state.suspected || state.silentTicks >= limitTicks);
  }

  private boolean checkPeers() {
    updateLimit();
    peers
        .values()
        .removeIf(state ->
            state.watchCount == 0
                && (state.silentTicks < PING_INTERVAL_TICKS
                    || state.silentTicks > RETENTION_TICKS));
    peers.forEach((peer, state) -> {
      if (++state.silentTicks % PING_INTERVAL_TICKS == 0) {
        pingSender.accept(peer);
      }
    });
    // The reply of one resumed peer raises the limit, which must decay before the next transfer.
    return !peers.isEmpty() || limitTicks > MIN_LIMIT_TICKS;
  }

  /** When most peers reply slowly, this node's link or the whole cluster is busy. */
  private void updateLimit() {
    int[] delays = peers.values().stream().mapToInt(state -> state.replyDelayTicks).toArray();
    Arrays.sort(delays);
    int proposedLimit =
        delays.length == 0 ? 0 : LIMIT_OVER_MEDIAN_DELAY * delays[(delays.length - 1) / 2];
    limitTicks =
        Math.clamp(Math.max(proposedLimit, limitTicks - 1), MIN_LIMIT_TICKS, MAX_LIMIT_TICKS);
  }
}
