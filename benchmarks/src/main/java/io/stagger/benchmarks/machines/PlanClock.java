package io.stagger.benchmarks.machines;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The time since a plan's start, for its log and its time limit. */
final class PlanClock {
  private final long startNanos = System.nanoTime();
  private final @Nullable Duration timeLimit;

  PlanClock(@Nullable Duration timeLimit) {
    this.timeLimit = timeLimit;
  }

  /** Shortens {@code timeout} so that it ends with the time limit. It may then be negative. */
  Duration limitTimeout(Duration timeout) {
    return timeLimit == null
        ? timeout
        : Collections.min(List.of(timeout, timeLimit.minusNanos(System.nanoTime() - startNanos)));
  }

  void logEvent(String text) {
    System.out.printf("[%3.0f s] %s%n", (System.nanoTime() - startNanos) / 1e9, text);
  }
}
