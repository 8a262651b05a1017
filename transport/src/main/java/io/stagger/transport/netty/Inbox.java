package io.stagger.transport.netty;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Passes the events of sockets from the I/O threads to the event loop, in order and in batches. A
 * socket stops reading while the inbox is full, so a slow event loop slows its senders through TCP.
 */
final class Inbox {
  /** Bounds the memory of the waiting messages, and the time for which they delay a timer. */
  static final long MAX_BYTES = 8L * Connection.BUFFER_BYTES;

  /** Approximates the heap of an event, so that empty messages also fill the inbox. */
  private static final int EVENT_BYTES = 256;

  private final NettyEventLoop eventLoop;
  private final LongAdder receivedByteCount = new LongAdder();

  // The monitor guards these fields.
  private List<Runnable> events = new ArrayList<>();
  private List<Channel> pausedChannels = new ArrayList<>();
  private long byteCount;
  private boolean drainScheduled;

  Inbox(NettyEventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void recordRead(int readByteCount) {
    receivedByteCount.add(readByteCount);
  }

  long getReceivedByteCount() {
    return receivedByteCount.sum();
  }

  /** Runs {@code event}, which retains {@code retainedBytes}, on the event loop. */
  void addEvent(int retainedBytes, Runnable event) {
    if (eventLoop.isCurrentThread()) {
      eventLoop.runGuarded(event);
      return;
    }
    synchronized (this) {
      events.add(event);
      byteCount += EVENT_BYTES + retainedBytes;
      if (!drainScheduled) {
        eventLoop.execute(this::drainEvents);
        drainScheduled = true;
      }
    }
  }

  /** If the inbox is full, stops reading {@code channel} until the event loop takes the events. */
  synchronized void pauseIfFull(Channel channel) {
    if (byteCount >= MAX_BYTES && !eventLoop.isCurrentThread()) {
      pausedChannels.add(channel);
      channel.config().setAutoRead(false);
    }
  }

  private void drainEvents() {
    List<Runnable> batch;
    List<Channel> resumedChannels;
    synchronized (this) {
      if (events.isEmpty()) {
        drainScheduled = false;
        return;
      }
      batch = events;
      resumedChannels = pausedChannels;
      events = new ArrayList<>();
      pausedChannels = new ArrayList<>();
      byteCount = 0;
    }
    resumedChannels.forEach(
        channel -> eventLoop.executeOn(channel, () -> channel.config().setAutoRead(true)));
    batch.forEach(eventLoop::runGuarded);
    // Netty runs timers only once its task queue is empty.
    eventLoop.schedule(Duration.ZERO, this::drainEvents);
  }
}
