package io.stagger.worker.pointimport;

import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Leaves a worker's compute tasks as much time after a write as the write took from them. */
final class WritePacer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final EventLoop loop;
  private final BooleanSupplier hasIdleThread;
  private boolean isPaused;

  WritePacer(EventLoop loop, BooleanSupplier hasIdleThread) {
    this.loop = loop;
    this.hasIdleThread = hasIdleThread;
  }

  long nanoTime() {
    return loop.nanoTime();
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Pauses for the time since {@code writeStartNanos}, or until a compute thread is idle. */
  void pauseAfterWrite(long writeStartNanos, Runnable onResumed) {
    isPaused = true;
    pollUntil(2 * loop.nanoTime() - writeStartNanos, onResumed);
  }

  private void pollUntil(long endNanos, Runnable onResumed) {
    if (hasIdleThread.getAsBoolean() || loop.nanoTime() - endNanos >= 0) {
      isPaused = false;
      onResumed.run();
    } else {
      loop.schedule(POLL_INTERVAL, () -> pollUntil(endNanos, onResumed));
    }
  }
}
