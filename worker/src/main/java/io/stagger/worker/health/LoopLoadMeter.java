package io.stagger.worker.health;

import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Measures the work of the event loop for which messages may have waited. A paused loop is late as
 * well, but uses no processor time.
 */
final class LoopLoadMeter {
  private static final long MAX_TIMER_DELAY_NANOS = Duration.ofMillis(40).toNanos();

  /** Above this share, a loop may fall behind its sockets although its timers are punctual. */
  private static final double MAX_CPU_SHARE = 0.3;

  private final EventLoop loop;
  private final LongSupplier cpuNanos;
  private long unloadedCpuNanos;

  LoopLoadMeter(EventLoop loop, LongSupplier cpuNanos) {
    this.loop = loop;
    this.cpuNanos = cpuNanos;
  }

  /** Runs {@code onTick} after {@code delay}, and observes the loop until then. */
  void scheduleTick(Duration delay, Runnable onTick) {
    long dueNanos = loop.nanoTime() + delay.toNanos();
    long startCpuNanos = cpuNanos.getAsLong();
    loop.schedule(
        delay,
        () -> {
          long usedNanos = cpuNanos.getAsLong() - startCpuNanos;
          if (loop.nanoTime() - dueNanos <= MAX_TIMER_DELAY_NANOS
              && usedNanos <= MAX_CPU_SHARE * delay.toNanos()) {
            unloadedCpuNanos += usedNanos;
          }
          onTick.run();
        });
  }

  /** Returns the loop's processor time, without that of the ticks in which it kept up. */
  long getBusyCpuNanos() {
    return cpuNanos.getAsLong() - unloadedCpuNanos;
  }
}
