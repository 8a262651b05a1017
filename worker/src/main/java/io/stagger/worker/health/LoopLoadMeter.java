package io.stagger.worker.health;

import io.stagger.transport.proto.WaitReport;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Measures how late the event loop is, and the work of this process that may be the reason. A
 * paused loop is late as well, but uses no processor time.
 */
final class LoopLoadMeter {
  private static final long MAX_TIMER_DELAY_NANOS = Duration.ofMillis(40).toNanos();

  /** Above this share, a loop may fall behind its sockets although its timers are punctual. */
  private static final double MAX_CPU_SHARE = 0.3;

  private final EventLoop loop;
  private final LongSupplier cpuNanos;
  private final LongSupplier processCpuNanos;
  private long unloadedCpuNanos;
  private long competingCpuNanos;
  private long lateNanos;

  // The scheduled tick.
  private boolean isTickPending;
  private long dueNanos;
  private long startProcessNanos;

  LoopLoadMeter(EventLoop loop, LongSupplier cpuNanos, LongSupplier processCpuNanos) {
    this.loop = loop;
    this.cpuNanos = cpuNanos;
    this.processCpuNanos = processCpuNanos;
  }

  /** Runs {@code onTick} after {@code delay}, and observes the loop until then. */
  void scheduleTick(Duration delay, Runnable onTick) {
    isTickPending = true;
    dueNanos = loop.nanoTime() + delay.toNanos();
    startProcessNanos = processCpuNanos.getAsLong();
    long startCpuNanos = cpuNanos.getAsLong();
    long startLateNanos = lateNanos;
    loop.schedule(
        delay,
        () -> {
          recordLateness();
          isTickPending = false;
          long usedNanos = cpuNanos.getAsLong() - startCpuNanos;
          if (lateNanos == startLateNanos && usedNanos <= MAX_CPU_SHARE * delay.toNanos()) {
            unloadedCpuNanos += usedNanos;
          }
          onTick.run();
        });
  }

  /** After a pause, the heartbeat's timer may run before the tick. */
  void addTotals(WaitReport.Builder report) {
    recordLateness();
    report
        .setLateLoopNanos(lateNanos)
        .setCompetingCpuNanos(competingCpuNanos)
        .setBusyLoopCpuNanos(cpuNanos.getAsLong() - unloadedCpuNanos);
  }

  private void recordLateness() {
    long nowNanos = loop.nanoTime();
    if (isTickPending && nowNanos - dueNanos > MAX_TIMER_DELAY_NANOS) {
      long processNanos = processCpuNanos.getAsLong();
      lateNanos += nowNanos - dueNanos;
      competingCpuNanos += Math.max(0, processNanos - startProcessNanos);
      dueNanos = nowNanos;
      startProcessNanos = processNanos;
    }
  }
}
