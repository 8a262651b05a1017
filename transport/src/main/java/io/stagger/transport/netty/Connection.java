package io.stagger.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.runtime.HeapReserve;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves frames over one authenticated socket, in both directions. The channel's thread takes frames
 * from the {@link Link}, and passes received frames to the event loop through the {@link Inbox}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  /** The largest socket read or write: a whole chunk of a block, unless the process is small. */
  static final int BUFFER_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2048, 128 << 10, 1100 << 10);

  /** Bounds the time for which one large message occupies the channel's thread. */
  private static final int MAX_BUFFERS_PER_FLUSH = 8;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private final NettyEventLoop eventLoop;
  private final Inbox inbox;
  private final Channel channel;
  private final Peer peer;
  private final boolean isControl;
  private final Network.Receiver receiver;
  private final FrameReader reader = new FrameReader();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();

  /** Null until the event loop has attached this connection. */
  private volatile @Nullable Link link;

  private @Nullable OutgoingFrame partialFrame;

  Connection(
      NettyEventLoop eventLoop,
      Inbox inbox,
      Channel channel,
      Peer peer,
      Service service,
      Network.Receiver receiver) {
    super(ByteBuf.class);
    this.eventLoop = eventLoop;
    this.channel = channel;
    this.peer = peer;
    this.inbox = inbox;
    isControl = service == Service.CONTROL;
    this.receiver = receiver;
  }

  Peer getPeer() {
    return peer;
  }

  void setLink(Link link) {
    this.link = link;
  }

  /**
   * Flushes after the queued actions, so that all of their messages share one system call. A
   * heartbeat does not wait for them if an I/O thread can send it.
   */
  void scheduleFlush() {
    if (!flushScheduled.compareAndSet(false, true)) {
      return;
    }
    if (isControl) {
      eventLoop.executeOn(channel, this::flushFrames);
    } else {
      eventLoop.execute(this::requestFlush);
    }
  }

  void close() {
    channel.close();
  }

  /** Closes the socket without sending what it holds, which a TLS shutdown would wait for. */
  void reset() {
    eventLoop.executeOn(
        channel,
        () -> {
          if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.pipeline().firstContext().close();
          }
        });
  }

  /** Flushes without waiting for the actions that are queued on the event loop. Thread-safe. */
  void requestFlush() {
    if (channel.eventLoop().inEventLoop()) {
      flushFrames();
    } else {
      eventLoop.executeOn(channel, this::flushFrames);
    }
  }

  private void flushFrames() {
    flushScheduled.set(false);
    Link link = this.link;
    if (link == null) {
      return;
    }
    for (int i = 0; i < MAX_BUFFERS_PER_FLUSH; i++) {
      long pendingBytes =
          link.getSendableBytes(this)
              + (partialFrame == null ? 0 : partialFrame.getRemainingBytes());
      if (pendingBytes == 0 || !channel.isWritable()) {
        return;
      }
      ByteBuf output = channel.alloc().directBuffer((int) Math.min(pendingBytes, BUFFER_BYTES));
      OutgoingFrame frame = partialFrame == null ? link.pollFrame(this) : partialFrame;
      while (frame != null && frame.writeTo(output)) {
        frame = link.pollFrame(this);
      }
      partialFrame = frame;
      channel.writeAndFlush(output, channel.voidPromise());
    }
    // Netty would run a queued task at once. A timer runs after the sockets have been polled.
    if (flushScheduled.compareAndSet(false, true)) {
      channel
          .eventLoop()
          .schedule(() -> eventLoop.runGuarded(this::flushFrames), 0, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // FrameReader allocates an array for each header.
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    inbox.recordRead(input.readableBytes());
    Link link = this.link;
    if (link != null) {
      link.recordRead(input.readableBytes());
    }
    while (reader.readFrame(input) instanceof FrameReader.Frame(var header, var payload)) {
      inbox.addEvent(
          header.remaining() + payload.remaining(),
          () -> receiver.onMessage(peer, header.array(), payload));
    }
    if (!isControl) {
      inbox.pauseIfFull(channel);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && flushScheduled.compareAndSet(false, true)) {
      eventLoop.executeOn(channel, this::flushFrames);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    inbox.addEvent(0, () -> Objects.requireNonNull(link).handleClose(this));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    HeapReserve.releaseReserve(cause);
    if (cause instanceof IOException) {
      LOG.debug("Lost the connection to {}: {}", peer, cause.toString());
    } else {
      LOG.warn("Closing the connection to {}: {}", peer, cause.toString());
    }
    channel.close();
    if (cause instanceof OutOfMemoryError error) {
      inbox.addEvent(0, () -> eventLoop.reportFailedAllocation(error));
    } else if (cause instanceof Error error) {
      eventLoop.runGuarded(() -> {
        throw error;
      });
    }
  }
}
