package io.stagger.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves frames over one authenticated socket, in both directions. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  /** The largest socket read or write: a whole chunk of a block, unless the process is small. */
  static final int BUFFER_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2048, 128 << 10, 1100 << 10);

  /** Bounds the time for which one large message occupies the event loop. */
  private static final int MAX_BUFFERS_PER_FLUSH = 8;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private final NettyEventLoop eventLoop;
  private final Channel channel;
  private final Peer peer;
  private final Network.Receiver receiver;
  private final FrameReader reader = new FrameReader();
  private Link link;
  private @Nullable OutgoingFrame partialFrame;
  private boolean flushScheduled;

  Connection(
      NettyEventLoop eventLoop, Channel channel, Peer peer, Link link, Network.Receiver receiver) {
    super(ByteBuf.class);
    this.eventLoop = eventLoop;
    this.channel = channel;
    this.peer = peer;
    this.link = link;
    this.receiver = receiver;
  }

  Peer getPeer() {
    return peer;
  }

  void setLink(Link link) {
    this.link = link;
  }

  /** Flushes after the current action, so that all of its messages share one system call. */
  void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      eventLoop.execute(this::flushFrames);
    }
  }

  void close() {
    channel.close();
  }

  private void flushFrames() {
    flushScheduled = false;
    for (int i = 0; i < MAX_BUFFERS_PER_FLUSH; i++) {
      long pendingBytes =
          link.getQueuedBytes(this) + (partialFrame == null ? 0 : partialFrame.getRemainingBytes());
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
    flushScheduled = true;
    eventLoop.schedule(Duration.ZERO, this::flushFrames);
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // FrameReader allocates an array for each header.
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    while (reader.readFrame(input) instanceof FrameReader.Frame(var header, var payload)) {
      eventLoop.runGuarded(() -> receiver.onMessage(peer, header.array(), payload));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      scheduleFlush();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    eventLoop.runGuarded(() -> link.handleClose(this));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      LOG.debug("Lost the connection to {}: {}", peer, cause.toString());
    } else {
      LOG.warn("Closing the connection to {}: {}", peer, cause.toString());
    }
    close();
    if (cause instanceof OutOfMemoryError error) {
      eventLoop.reportFailedAllocation(error);
    } else if (cause instanceof Error error) {
      eventLoop.runGuarded(() -> {
        throw error;
      });
    }
  }
}
