package io.stagger.transport.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * The one thread on which a node's protocol classes run, and their clock. Actions run in submission
 * order and never block. {@link #execute} and the clock may be called from any thread.
 */
public interface EventLoop extends Executor {
  /** Returns monotonic time, comparable only within this process. */
  long nanoTime();

  /** Returns wall time. Safety never depends on it. */
  long currentTimeMillis();

  Cancellable schedule(Duration delay, Runnable action);

  /**
   * Returns 1, or more while this loop's timers keep firing late. Periodic work multiplies its
   * interval by it, because it would otherwise fill a small share of a core. Call it on the loop.
   */
  default int getOverloadFactor() {
    return 1;
  }
}
