package io.stagger.testing.process;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/** Waits for a state of a cluster that may be unreachable at first. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  /** Returns the first value of {@code query} that meets {@code condition}. */
  public static <T> T waitUntil(
      String description, Duration timeout, Callable<T> query, Predicate<T> condition)
      throws Exception {
    long startNanos = System.nanoTime();
    Object lastOutcome;
    do {
      try {
        T value = query.call();
        if (condition.test(value)) {
          return value;
        }
        lastOutcome = value;
      } catch (StaggerException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        lastOutcome = e;
      }
      Thread.sleep(INTERVAL);
    } while (System.nanoTime() - startNanos < timeout.toNanos());
    throw new TimeoutException(
        "waited %d s until %s; last outcome: %s"
            .formatted(timeout.toSeconds(), description, lastOutcome));
  }
}
