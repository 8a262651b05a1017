package io.stagger.transport.netty;

import io.stagger.transport.Peer;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Sends one message from an I/O thread while the event loop computes but sends nothing over that
 * link. A loop that blocks, or a paused process, sends no signal.
 */
final class BusySignal {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private record Signal(Link link, byte[] header, Thread loopThread) {}

  private volatile @Nullable Signal signal;

  // Only the I/O thread uses these fields.
  private long lastFrameCount;

  /** The loop's CPU time at the last check, or {@link Long#MAX_VALUE} if it was not silent. */
  private long lastCpuNanos = Long.MAX_VALUE;

  /** Call this method on the event loop. */
  void setMessage(Link link, byte[] header) {
    signal = new Signal(link, header, Thread.currentThread());
  }

  /** Runs once every {@link #INTERVAL}. */
  void checkLoop() {
    Signal current = signal;
    if (current == null) {
      return;
    }
    long frameCount = current.link().getFrameCount();
    if (frameCount != lastFrameCount) {
      lastFrameCount = frameCount;
      lastCpuNanos = Long.MAX_VALUE;
      return;
    }
    long cpuNanos =
        ManagementFactory.getThreadMXBean().getThreadCpuTime(current.loopThread().threadId());
    if (cpuNanos > lastCpuNanos) {
      current
          .link()
          .sendIfConnected(
              new OutgoingFrame(Peer.ANY_INCARNATION, current.header(), ByteBuffer.allocate(0)));
    }
    lastCpuNanos = cpuNanos;
  }
}
