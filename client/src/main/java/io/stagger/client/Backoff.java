package io.stagger.client;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import java.time.Duration;

/** Spaces the retries of one operation, and bounds the time since its first failure. */
final class Backoff {
  private static final long MIN_DELAY_MILLIS = 5;
  private static final long MAX_DELAY_MILLIS = 250;

  private boolean failing;
  private long firstFailureNanos;

  /** Sleeps and returns true, or returns false if failures have lasted for {@code timeout}. */
  boolean waitBeforeRetry(Duration timeout) {
    if (!failing) {
      failing = true;
      firstFailureNanos = System.nanoTime();
    }
    Duration elapsed = Duration.ofNanos(System.nanoTime() - firstFailureNanos);
    if (elapsed.compareTo(timeout) >= 0) {
      return false;
    }
    // The delay adds at most 3% to an outage.
    sleepMillis(Math.clamp(elapsed.toMillis() / 32, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS));
    return true;
  }

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw convertInterrupt();
    }
  }

  /** Keeps the thread's interrupt status set. */
  static StaggerException convertInterrupt() {
    Thread.currentThread().interrupt();
    return new StaggerException(ErrorCode.OUTCOME_UNKNOWN, "the calling thread was interrupted");
  }
}
