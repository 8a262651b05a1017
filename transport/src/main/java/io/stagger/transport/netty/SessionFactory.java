package io.stagger.transport.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Errors;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.FutureListener;
import io.netty.util.concurrent.Promise;
import io.stagger.transport.Peer;
import io.stagger.transport.netty.HandshakeHandler.Session;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;

/**
 * Opens and accepts sockets, and authenticates them with mutual TLS. A session's listener runs on
 * the thread of its channel.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's addListener returns its receiver.
final class SessionFactory {
  /** Covers TCP's first SYN retransmission. A new attempt is faster than its later backoff. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /**
   * Closes a connection whose data stays unacknowledged, so that a healed link does not wait for
   * TCP's exponential backoff. It also closes when a paused peer's receive window stays at zero.
   */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 5_000;

  private static final int KEEPALIVE_IDLE_SECONDS = 60;

  private final NettyEventLoop eventLoop;
  private final SslContext clientContext;
  private final SslContext serverContext;

  SessionFactory(NettyEventLoop eventLoop, ClusterCredentials credentials) throws SSLException {
    this.eventLoop = eventLoop;
    // Netty selects BoringSSL where its native library loads, and the JDK's TLS elsewhere.
    var keys = new OpenSslCachingX509KeyManagerFactory(credentials.createKeyManagerFactory());
    clientContext = buildContext(SslContextBuilder.forClient().keyManager(keys), credentials);
    serverContext = buildContext(SslContextBuilder.forServer(keys), credentials);
  }

  /** Binds a listening channel, which accepts nothing until its auto-read option is set. */
  Channel bindListener(InetSocketAddress address, Consumer<SocketChannel> onAccepted)
      throws IOException {
    ChannelFuture binding =
        CongestionControl.configureSockets(new ServerBootstrap())
            .group(eventLoop.getGroup(), eventLoop.getIoGroup())
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(createInitializer(onAccepted))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot listen on " + address + ": " + binding.cause(), binding.cause());
    }
    return binding.channel();
  }

  void acceptSession(SocketChannel channel, Peer localPeer, FutureListener<Session> listener) {
    Promise<Session> result = channel.eventLoop().<Session>newPromise().addListener(listener);
    addHandshake(channel, serverContext, new HandshakeHandler(localPeer, null, result));
  }

  void openSession(Link.Key key, Peer localPeer, FutureListener<Session> listener) {
    EventLoop thread = eventLoop.getIoGroup().next();
    Promise<Session> result = thread.<Session>newPromise().addListener(listener);
    var handshake = new HandshakeHandler(localPeer, key.service(), result);
    Runnable connect =
        () ->
            CongestionControl.configureSockets(new Bootstrap())
                .group(thread)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(
                    createInitializer(channel -> addHandshake(channel, clientContext, handshake)))
                .connect(new InetSocketAddress(key.host(), key.port()))
                .addListener(attempt -> {
                  if (!attempt.isSuccess()) {
                    result.tryFailure(attempt.cause());
                  }
                });
    if (NetUtil.createByteArrayFromIpAddressString(key.host()) == null) {
      // A name lookup blocks.
      Thread.startVirtualThread(connect);
    } else {
      eventLoop.execute(connect);
    }
  }

  /**
   * Returns whether {@code cause} is ECONNREFUSED, whose text depends on the locale. The epoll
   * transport gives the error number only in the message. The JDK's other source of this exception
   * type is ETIMEDOUT, which {@link #CONNECT_TIMEOUT_MILLIS} precedes.
   */
  static boolean isRefusal(Throwable cause) {
    return cause instanceof ConnectException
        && !(cause instanceof ConnectTimeoutException)
        && (!Epoll.isAvailable()
            || String.valueOf(cause.getMessage())
                .contains("error(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")"));
  }

  private static SslContext buildContext(SslContextBuilder builder, ClusterCredentials credentials)
      throws SSLException {
    return builder
        .trustManager(credentials.createTrustManager())
        .clientAuth(ClientAuth.REQUIRE)
        .endpointIdentificationAlgorithm(null)
        .protocols("TLSv1.3")
        .build();
  }

  private static void addHandshake(
      SocketChannel channel, SslContext context, HandshakeHandler handshake) {
    SslHandler tls = context.newHandler(channel.alloc());
    tls.setWrapDataSize(Connection.BUFFER_BYTES); // One output buffer for many records.
    tls.setHandshakeTimeoutMillis(0); // HandshakeHandler times the whole exchange.
    channel.pipeline().addLast(tls, handshake);
  }

  private static ChannelInitializer<SocketChannel> createInitializer(
      Consumer<SocketChannel> onConfigured) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        int bufferBytes = Connection.BUFFER_BYTES;
        channel
            .config()
            .setTcpNoDelay(true)
            .setKeepAlive(true)
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4096, 16384, bufferBytes))
            .setWriteBufferWaterMark(new WriteBufferWaterMark(bufferBytes, 2 * bufferBytes));
        if (channel instanceof EpollSocketChannel epollChannel) {
          epollChannel
              .config()
              .setTcpUserTimeout(UNACKNOWLEDGED_TIMEOUT_MILLIS)
              .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS);
        }
        onConfigured.accept(channel);
      }
    };
  }
}
