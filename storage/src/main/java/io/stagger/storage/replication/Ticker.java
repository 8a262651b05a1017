package io.stagger.storage.replication;

import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * A periodic timer that runs only while there is work. Timeouts count its ticks instead of elapsed
 * time, so a pause of this process does not expire them.
 */
final class Ticker {
  static final int TICKS_PER_SECOND = 10;
  private static final Duration PERIOD = Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND);

  private final EventLoop eventLoop;
  private final BooleanSupplier onTick;
  private boolean running;

  /** {@code onTick} returns whether work remains. */
  Ticker(EventLoop eventLoop, BooleanSupplier onTick) {
    this.eventLoop = eventLoop;
    this.onTick = onTick;
  }

  /** Retransmits after 0.4 s and 0.8 s without progress, and then every 1.6 s. */
  static boolean isRetransmissionDue(int idleTicks) {
    return idleTicks == 4 || idleTicks == 8 || idleTicks % 16 == 0;
  }

  void ensureRunning() {
    if (!running) {
      running = true;
      eventLoop.schedule(PERIOD, this::runTick);
    }
  }

  private void runTick() {
    running = false;
    if (onTick.getAsBoolean()) {
      ensureRunning();
    }
  }
}
