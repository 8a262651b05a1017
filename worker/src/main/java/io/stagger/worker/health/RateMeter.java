package io.stagger.worker.health;

import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.LinkTest;
import io.stagger.transport.proto.LinkTestResult;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs the leader's link tests: a series of growing echo requests. The series ends at its first
 * slow echo, so that it adds little load to a slow link.
 */
final class RateMeter {
  private static final int FIRST_ECHO_BYTES = 32;
  private static final int LAST_ECHO_BYTES = 1 << 20;
  private static final int GROWTH_FACTOR = 8;
  private static final long SLOW_ECHO_NANOS = Duration.ofMillis(100).toNanos();

  /** An echo of this age is behind other data, whose arrival shows the rate as well. */
  private static final Duration QUEUED_ECHO_AGE = Duration.ofSeconds(1);

  /** More than the pings and probes that cross a link that is cut in one direction. */
  private static final int MIN_ARRIVED_BYTES = 1 << 10;

  /** The leader has given up by then. */
  private static final Duration EXPIRY = Duration.ofSeconds(10);

  /** {@code total} covers the earlier echoes of the test. */
  private record Echo(
      Peer peer,
      LinkTestResult total,
      Consumer<LinkTestResult> onResult,
      int byteCount,
      long sendNanos) {}

  private final EventLoop loop;
  private final MeteredNetwork network;
  private final LongSupplier nextEchoId;
  private final Map<Long, Echo> echoesById = new HashMap<>();

  RateMeter(EventLoop loop, MeteredNetwork network, LongSupplier nextEchoId) {
    this.loop = loop;
    this.network = network;
    this.nextEchoId = nextEchoId;
  }

  /** Does not call {@code onResult} if a message is lost. */
  void startTest(LinkTest test, Consumer<LinkTestResult> onResult) {
    LinkTestResult total = LinkTestResult.newBuilder().setTestId(test.getTestId()).build();
    sendEcho(new Echo(Peer.of(test.getPeer()), total, onResult, FIRST_ECHO_BYTES, loop.nanoTime()));
  }

  void recordEchoReply(long echoId) {
    Echo echo = echoesById.remove(echoId);
    if (echo == null) {
      return;
    }
    long nanos = loop.nanoTime() - echo.sendNanos();
    LinkTestResult total =
        echo.total().toBuilder()
            .setByteCount(echo.total().getByteCount() + 2L * echo.byteCount())
            .setNanos(echo.total().getNanos() + nanos)
            .build();
    if (nanos >= SLOW_ECHO_NANOS || echo.byteCount() >= LAST_ECHO_BYTES) {
      echo.onResult().accept(total);
    } else {
      int byteCount = GROWTH_FACTOR * echo.byteCount();
      sendEcho(new Echo(echo.peer(), total, echo.onResult(), byteCount, loop.nanoTime()));
    }
  }

  private void sendEcho(Echo echo) {
    long echoId = nextEchoId.getAsLong();
    echoesById.put(echoId, echo);
    loop.schedule(EXPIRY, () -> echoesById.remove(echoId));
    long firstByteCount = network.getReceivedByteCount(echo.peer(), Service.STORAGE);
    loop.schedule(QUEUED_ECHO_AGE, () -> endQueuedTest(echoId, echo, firstByteCount));
    network.requestEcho(echo.peer(), Service.STORAGE, echoId, echo.byteCount());
  }

  /** A slow link can queue an echo for longer than the leader waits for the result. */
  private void endQueuedTest(long echoId, Echo echo, long firstByteCount) {
    long byteCount = network.getReceivedByteCount(echo.peer(), Service.STORAGE) - firstByteCount;
    if (byteCount >= MIN_ARRIVED_BYTES && echoesById.remove(echoId) != null) {
      echo.onResult()
          .accept(
              echo.total().toBuilder()
                  .setByteCount(byteCount)
                  .setNanos(loop.nanoTime() - echo.sendNanos())
                  .build());
    }
  }
}
