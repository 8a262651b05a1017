package io.stagger.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.timeout.IdleStateHandler;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.netty.HandshakeHandler.Session;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production network. It opens one TCP connection for each peer and service on first use, and
 * both sides send over it. Closing the event loop closes the network.
 */
public final class NettyNetwork implements Network {

  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** No service sends this header: it is neither an attempt's id nor a Protocol Buffers message. */
  private static final byte[] KEEP_ALIVE_HEADER = "keep-alive".getBytes(StandardCharsets.US_ASCII);

  /** Firewalls and tunnels may forget a flow well before the idle timeout. */
  private static final int KEEP_ALIVES_PER_IDLE_TIMEOUT = 4;

  private record PeerService(Peer peer, Service service) {}

  private final NettyEventLoop eventLoop;
  private final Inbox inbox;
  private final BusySignal busySignal = new BusySignal();
  private final KeepAliveSchedule keepAlives;
  private final SessionFactory sessionFactory;
  private final Channel listener;
  private final Peer localPeer;
  private final Map<Service, Receiver> receivers = new EnumMap<>(Service.class);
  private final Map<Link.Key, Link> links = new HashMap<>();

  /**
   * Open connections whose address another incarnation has advertised since. Both processes may
   * run, such as those of a replaced machine and its replacement.
   */
  private final Map<PeerService, Link> displacedLinks = new HashMap<>();

  private Consumer<Peer> exitListener = _ -> {};
  private long nextWarningNanos;

  /** Each job uses other peers, so connections that never closed would grow to a full mesh. */
  private volatile Duration idleTimeout = Duration.ofSeconds(60);

  /** A live peer behind a firewall reopens its control connection within this time. */
  private Duration reconnectTimeout = Duration.ofMillis(200);

  private NettyNetwork(
      NettyEventLoop eventLoop,
      ClusterCredentials credentials,
      InetSocketAddress bindAddress,
      String advertisedHost,
      int advertisedPort)
      throws IOException {
    this.eventLoop = eventLoop;
    inbox = new Inbox(eventLoop);
    keepAlives = new KeepAliveSchedule(eventLoop, this::sendKeepAlive);
    nextWarningNanos = eventLoop.nanoTime();
    sessionFactory = new SessionFactory(eventLoop, credentials);
    listener = sessionFactory.bindListener(bindAddress, this::acceptChannel);
    int port = advertisedPort == 0 ? getBoundPort() : advertisedPort;
    localPeer = new Peer(advertisedHost, port, new SecureRandom().nextLong(1, Long.MAX_VALUE));
  }

  /**
   * Starts listening, as a new incarnation. It blocks, so call it outside the event loop.
   *
   * @param advertisedPort the port at which peers reach this node, or 0 for the bound port
   */
  public static NettyNetwork bind(
      NettyEventLoop eventLoop,
      ClusterCredentials credentials,
      InetSocketAddress bindAddress,
      String advertisedHost,
      int advertisedPort)
      throws IOException {
    var network =
        new NettyNetwork(eventLoop, credentials, bindAddress, advertisedHost, advertisedPort);
    eventLoop.execute(() -> network.listener.config().setAutoRead(true));
    eventLoop.repeatOnIoThread(BusySignal.INTERVAL, network.busySignal::checkLoop);
    return network;
  }

  /** Applies to the connections that open from now on. Call it on the event loop. */
  void setIdleTimeout(Duration timeout) {
    idleTimeout = timeout;
  }

  void setReconnectTimeout(Duration timeout) {
    reconnectTimeout = timeout;
  }

  int getLinkCount() {
    return links.size();
  }

  @Override
  public long getQueuedBytes() {
    return links.values().stream().mapToLong(Link::getQueuedBytes).sum();
  }

  private int getBoundPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public Peer getLocalPeer() {
    return localPeer;
  }

  @Override
  public long getReceivedByteCount() {
    return inbox.getReceivedByteCount();
  }

  @Override
  public long getReceivedByteCount(Peer sender, Service service) {
    Link link = findLink(sender, service);
    return link == null ? 0 : link.getReceivedByteCount();
  }

  @Override
  public void discardQueuedMessages(Peer target, Service service) {
    Link link = links.get(new Link.Key(target.host(), target.port(), service));
    if (link != null) {
      link.discardFrames();
    }
  }

  @Override
  public void setReceiver(Service service, Receiver receiver) {
    receivers.put(service, receiver);
  }

  @Override
  public void setExitListener(Consumer<Peer> listener) {
    exitListener = listener;
  }

  @Override
  public void send(Peer target, Service service, byte[] header, ByteBuffer payload) {
    Network.checkMessageLength((long) header.length + payload.remaining());
    Link link = findLink(target, service);
    if (link == null) {
      link = getLink(new Link.Key(target.host(), target.port(), service));
    }
    link.sendFrame(new OutgoingFrame(target.incarnation(), header, payload));
  }

  @Override
  public void setBusySignal(Peer target, byte[] header) {
    Link link = links.get(new Link.Key(target.host(), target.port(), Service.CONTROL));
    if (link != null) {
      busySignal.setMessage(link, header);
    }
  }

  @Override
  public void keepConnected(Map<Service, List<Peer>> peers) {
    List<Link.Key> keys = new ArrayList<>();
    peers.forEach((service, targets) ->
        targets.forEach(peer -> keys.add(new Link.Key(peer.host(), peer.port(), service))));
    keepAlives.replaceLinks(keys, idleTimeout.dividedBy(KEEP_ALIVES_PER_IDLE_TIMEOUT));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The result does not depend on the close.
  public void probeAddress(Peer peer, Consumer<Boolean> onResult) {
    // Workers send no STAGE message to a coordinator, so the close discards none.
    sessionFactory.openSession(
        new Link.Key(peer.host(), peer.port(), Service.STAGE),
        localPeer,
        handshake -> {
          Session session = handshake.getNow();
          if (session != null) {
            session.channel().close();
          }
          boolean isAccepted =
              session != null && session.peer().incarnation() == peer.incarnation();
          inbox.addEvent(0, () -> onResult.accept(isAccepted));
        });
  }

  private void sendKeepAlive(Link.Key key) {
    send(new Peer(key.host(), key.port(), Peer.ANY_INCARNATION), key.service(), KEEP_ALIVE_HEADER);
  }

  private @Nullable Link findLink(Peer peer, Service service) {
    Link displaced =
        displacedLinks.isEmpty() ? null : displacedLinks.get(new PeerService(peer, service));
    return displaced != null
        ? displaced
        : links.get(new Link.Key(peer.host(), peer.port(), service));
  }

  private Link getLink(Link.Key key) {
    return links.computeIfAbsent(key, _ -> new Link(key, new LinkOwner()));
  }

  private void acceptChannel(SocketChannel channel) {
    sessionFactory.acceptSession(
        channel,
        localPeer,
        handshake ->
            eventLoop.runGuarded(() -> {
              if (handshake.isSuccess()) {
                Session session = handshake.getNow();
                Peer peer = session.peer();
                var key = new Link.Key(peer.host(), peer.port(), session.service());
                startConnection(key, session, /* isOutbound= */ false);
              } else {
                inbox.addEvent(0, () -> logHandshakeFailure(channel, handshake.cause()));
              }
            }));
  }

  /** Runs on the channel's thread. The inbox attaches the connection before its first message. */
  private void startConnection(Link.Key key, Session session, boolean isOutbound) {
    Receiver dispatcher =
        (sender, header, payload) -> {
          Receiver receiver = receivers.get(key.service());
          if (receiver != null && !Arrays.equals(header, KEEP_ALIVE_HEADER)) {
            receiver.onMessage(sender, header, payload);
          }
        };
    var connection =
        new Connection(
            eventLoop, inbox, session.channel(), session.peer(), key.service(), dispatcher);
    if (key.service() != Service.CONTROL) {
      session
          .channel()
          .pipeline()
          .addLast(new IdleStateHandler(0, 0, idleTimeout.toNanos(), TimeUnit.NANOSECONDS));
    }
    session.channel().pipeline().addLast(connection);
    inbox.addEvent(0, () -> attachConnection(key, connection, isOutbound));
  }

  private void attachConnection(Link.Key key, Connection connection, boolean isOutbound) {
    Link link = getLink(key);
    Peer peer = connection.getPeer();
    displacedLinks.remove(new PeerService(peer, key.service()));
    Peer previous = link.findConnectedPeer();
    if (previous != null && previous.incarnation() != peer.incarnation()) {
      var displaced = new Link(key, new DisplacedLinkOwner());
      link.transferConnection(displaced);
      displacedLinks.put(new PeerService(previous, key.service()), displaced);
    }
    link.handleOpen(connection, isOutbound);
  }

  private void handleConnectFailure(Link.Key key, Throwable cause) {
    logHandshakeFailure(key, cause);
    getLink(key).handleConnectFailure(SessionFactory.isRefusal(cause));
  }

  /** Warns of a likely misconfiguration, at a limited rate. An unreachable peer is routine. */
  private void logHandshakeFailure(Object endpoint, Throwable cause) {
    boolean isRoutine =
        cause instanceof IOException
            && !(cause instanceof SSLException || cause instanceof ProtocolException);
    if (!isRoutine && eventLoop.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = eventLoop.nanoTime() + WARNING_INTERVAL_NANOS;
      LOG.warn("The handshake with {} failed: {}", endpoint, cause.toString());
    }
  }

  /** Drops a link when its connection closes: a new one could reach the other incarnation. */
  private final class DisplacedLinkOwner extends LinkOwner {
    @Override
    public void openConnection(Link.Key key) {
      removeLink(key);
    }

    @Override
    public void removeLink(Link.Key key) {
      displacedLinks.values().removeIf(link -> link.findConnectedPeer() == null);
    }
  }

  private class LinkOwner implements Link.Owner {
    @Override
    public void openConnection(Link.Key key) {
      sessionFactory.openSession(
          key,
          localPeer,
          handshake ->
              eventLoop.runGuarded(() -> {
                if (handshake.isSuccess()) {
                  startConnection(key, handshake.getNow(), /* isOutbound= */ true);
                } else {
                  inbox.addEvent(0, () -> handleConnectFailure(key, handshake.cause()));
                }
              }));
    }

    @Override
    public void reportRefusal(Link.Key key, Peer peer) {
      eventLoop.schedule(
          reconnectTimeout,
          () -> {
            Link control = links.get(new Link.Key(key.host(), key.port(), Service.CONTROL));
            if (control == null || !control.isConnectedTo(peer)) {
              reportExit(peer);
            }
          });
    }

    @Override
    public void removeLink(Link.Key key) {
      links.remove(key);
    }

    @Override
    public void reportExit(Peer peer) {
      eventLoop.execute(() -> exitListener.accept(peer));
    }
  }
}
