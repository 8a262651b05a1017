package io.stagger.coordinator.core.term;

import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Client requests that wait for a condition, a timeout or the end of the term. */
public final class ConditionWaiters {
  private record Waiter(BooleanSupplier condition, long deadlineNanos, Runnable continuation) {}

  private final EventLoop loop;
  private final List<Waiter> waiters = new ArrayList<>();

  public ConditionWaiters(EventLoop loop) {
    this.loop = loop;
  }

  public void waitUntil(BooleanSupplier condition, Duration timeout, Runnable continuation) {
    if (condition.getAsBoolean()) {
      continuation.run();
    } else {
      waiters.add(new Waiter(condition, loop.nanoTime() + timeout.toNanos(), continuation));
    }
  }

  public void releaseSatisfied() {
    releaseIf(waiter ->
        loop.nanoTime() - waiter.deadlineNanos() >= 0 || waiter.condition().getAsBoolean());
  }

  public void releaseAll() {
    releaseIf(_ -> true);
  }

  private void releaseIf(Predicate<Waiter> predicate) {
    List<Waiter> released = waiters.stream().filter(predicate).toList();
    waiters.removeAll(released);
    released.forEach(waiter -> loop.execute(waiter.continuation()));
  }
}
