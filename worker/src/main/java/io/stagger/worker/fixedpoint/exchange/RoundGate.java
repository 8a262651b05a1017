package io.stagger.worker.fixedpoint.exchange;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a receiver proceeds without its late streams. A stream that misses a round delays
 * its changes by a whole further round, so the gate waits a grace period for those that are about
 * to arrive. It does not wait for a stream that is already behind.
 */
public final class RoundGate {
  private final InboundStreams inbound;
  private final EventLoop loop;
  private final int gracePercent;
  private final Runnable onGraceExpired;
  private long openedNanos;
  private @Nullable Cancellable graceTimer;
  private boolean graceExpired;

  /** {@code gracePercent} is relative to the time from the last round until most streams arrive. */
  public RoundGate(
      InboundStreams inbound, EventLoop loop, int gracePercent, Runnable onGraceExpired) {
    this.inbound = inbound;
    this.loop = loop;
    this.gracePercent = gracePercent;
    this.onGraceExpired = onGraceExpired;
  }

  /** Returns the round to consume now, which is at least {@code minRound}, or -1 to wait. */
  public int tryOpen(int minRound) {
    int readyRound = inbound.getReadyRound();
    if (readyRound < minRound) {
      return -1;
    }
    if (readyRound == minRound && !graceExpired && inbound.hasStreamAt(minRound - 1)) {
      if (graceTimer == null) {
        Duration grace = Duration.ofNanos((loop.nanoTime() - openedNanos) * gracePercent / 100);
        graceTimer =
            loop.schedule(
                grace,
                () -> {
                  graceExpired = true;
                  onGraceExpired.run();
                });
      }
      return -1;
    }
    cancelTimer();
    graceExpired = false;
    openedNanos = loop.nanoTime();
    return readyRound;
  }

  public void cancelTimer() {
    if (graceTimer != null) {
      graceTimer.cancel();
      graceTimer = null;
    }
  }
}
