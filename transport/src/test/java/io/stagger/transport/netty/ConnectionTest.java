package io.stagger.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ReferenceCountUtil;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private static final int BUFFER_COUNT = 64;
  private static final Peer PEER = new Peer("127.0.0.1", 1, 1);

  /** Netty polls sockets and timers only once its task queue is empty, or after a second. */
  @Test
  void timerRunsWhileALargeMessageIsWrittenToAFastSocket() {
    var writtenBufferCount = new CompletableFuture<Integer>();
    try (var loop = new NettyEventLoop("test-loop", writtenBufferCount::completeExceptionally)) {
      var writeCount = new AtomicInteger();
      Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
      channel
          .pipeline()
          .addLast(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(
                    ChannelHandlerContext context, Object buffer, ChannelPromise promise) {
                  ReferenceCountUtil.release(buffer);
                  writeCount.incrementAndGet();
                }
              });
      loop.getGroup().register(channel).syncUninterruptibly();
      loop.execute(() -> {
        // The link has no owner, because it never connects or closes.
        var link = new Link(new Link.Key(PEER.host(), PEER.port(), Service.STORAGE), null);
        link.handleOpen(
            new Connection(loop, new Inbox(loop), channel, PEER, Service.STORAGE, (_, _, _) -> {}),
            false);
        var payload = ByteBuffer.allocate(BUFFER_COUNT * Connection.BUFFER_BYTES);
        link.sendFrame(new OutgoingFrame(PEER.incarnation(), new byte[0], payload));
        loop.schedule(Duration.ZERO, () -> writtenBufferCount.complete(writeCount.get()));
      });
      assertThat(writtenBufferCount.join()).isBetween(1, BUFFER_COUNT / 2);
    }
  }
}
