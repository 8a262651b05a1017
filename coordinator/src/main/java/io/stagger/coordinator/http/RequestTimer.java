package io.stagger.coordinator.http;

import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Interrupts the thread of one exchange after a timeout, which closes its connection. Unlike the
 * JDK's {@code maxReqTime}, it can be stopped for a request whose body may arrive slowly.
 */
final class RequestTimer {
  private static final ScopedValue<RequestTimer> CURRENT = ScopedValue.newInstance();

  private final Thread thread = Thread.currentThread();
  private final Duration timeout;
  private @Nullable Future<?> interrupt;

  private RequestTimer(Duration timeout) {
    this.timeout = timeout;
  }

  /** Runs {@code exchange}, which includes the TLS handshake and the headers, with a timer. */
  static void runExchange(Runnable exchange, Duration timeout) {
    var timer = new RequestTimer(timeout);
    timer.start();
    try {
      ScopedValue.where(CURRENT, timer).run(exchange);
    } finally {
      timer.stop();
    }
  }

  static RequestTimer getCurrent() {
    return CURRENT.get();
  }

  /** Has no effect on a timer that is running. */
  void start() {
    if (interrupt == null) {
      interrupt =
          ForkJoinPool.commonPool()
              .schedule(thread::interrupt, timeout.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  void stop() {
    if (interrupt != null) {
      interrupt.cancel(false);
      interrupt = null;
    }
  }
}
