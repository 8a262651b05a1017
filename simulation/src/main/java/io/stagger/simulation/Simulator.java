package io.stagger.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Runs events in virtual time on the calling thread. One seed gives one history. */
public final class Simulator {
  private record Event(long timeNanos, long order, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::order));
  private final List<Runnable> invariants = new ArrayList<>();
  private final long seed;
  private final SplittableRandom random;
  private long nowNanos;
  private long eventCount;

  public Simulator(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  /** Returns a new generator that depends only on the seed and the number of earlier calls. */
  public SplittableRandom createRandom() {
    return random.split();
  }

  public long nanoTime() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  public void schedule(Duration delay, Runnable action) {
    scheduleNanos(delay.toNanos(), action);
  }

  void scheduleNanos(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, action));
  }

  /** Adds a check that runs after every event and throws if its invariant is broken. */
  public void addInvariant(Runnable check) {
    invariants.add(check);
  }

  /** Runs until {@code condition} holds, and fails if that takes longer than {@code timeout}. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("seed %d: condition not reached in %s".formatted(seed, timeout));
    }
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds or {@code timeout} passes, and returns the condition. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = event.timeNanos();
      event.action().run();
      invariants.forEach(Runnable::run);
    }
    return true;
  }
}
