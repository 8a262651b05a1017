package io.stagger.transport.netty;

import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The send queue for one service at one address. A link is connected or connecting; when an attempt
 * to connect fails, the link and its queue are dropped, and the next message creates a new link.
 *
 * <p>The event loop changes the link's state, and I/O threads take its frames. The monitor guards
 * the queue and the choice of the connection.
 */
final class Link {
  private static final long MAX_QUEUED_BYTES = 256 << 20;
  private static final int MAX_QUEUED_FRAMES = 1 << 17;

  /** A dying process can accept or reset a connection before its port starts to refuse. */
  private static final int EXIT_PROBE_COUNT = 3;

  record Key(String host, int port, Service service) {}

  /** The network that owns the link. No method calls back before it returns. */
  interface Owner {
    void openConnection(Key key);

    void removeLink(Key key);

    void reportExit(Peer peer);

    /** The port of {@code peer} refuses connections, because of an exit or of a firewall. */
    void reportRefusal(Key key, Peer peer);
  }

  private final Key key;
  private final Owner owner;
  private final ArrayDeque<OutgoingFrame> queue = new ArrayDeque<>();

  /** Incarnations that the current connection has shown not to be at this address. */
  private final Set<Long> absentIncarnations = new LinkedHashSet<>();

  private final Set<Peer> unreportedExits = new LinkedHashSet<>();
  private final AtomicLong receivedByteCount = new AtomicLong();
  private long queuedBytes;
  private long frameCount;
  private @Nullable Connection connection;
  private @Nullable Peer lastPeer;
  private boolean connecting;
  private int remainingProbeCount;

  Link(Key key, Owner owner) {
    this.key = key;
    this.owner = owner;
  }

  synchronized void sendFrame(OutgoingFrame frame) {
    frameCount++;
    if (connection != null && !isAddressedTo(frame, connection.getPeer())) {
      if (absentIncarnations.contains(frame.getTargetIncarnation())) {
        return;
      }
      // Either the frame or the connection is stale. A new connection shows which.
      Connection suspect = connection;
      connection = null;
      suspect.close();
    }
    enqueueFrame(frame);
    if (connection == null) {
      startConnecting();
    } else {
      connection.scheduleFlush();
    }
  }

  /** Sends {@code frame} and the queue without the event loop. Thread-safe. */
  synchronized void sendIfConnected(OutgoingFrame frame) {
    if (connection != null) {
      enqueueFrame(frame);
      connection.requestFlush();
    }
  }

  /** Empties the queue and the socket's buffer. The next frame opens another connection. */
  synchronized void discardFrames() {
    queue.clear();
    queuedBytes = 0;
    Connection discarded = connection;
    connection = null;
    if (discarded != null) {
      discarded.reset();
    }
  }

  private void enqueueFrame(OutgoingFrame frame) {
    if (queue.size() < MAX_QUEUED_FRAMES
        && queuedBytes + frame.getRemainingBytes() <= MAX_QUEUED_BYTES) {
      queue.add(frame);
      queuedBytes += frame.getRemainingBytes();
    }
  }

  /** Returns the number of calls of {@link #sendFrame}. Thread-safe. */
  synchronized long getFrameCount() {
    return frameCount;
  }

  /** Thread-safe. */
  void recordRead(int byteCount) {
    receivedByteCount.addAndGet(byteCount);
  }

  long getReceivedByteCount() {
    return receivedByteCount.get();
  }

  boolean isConnectedTo(Peer peer) {
    return connection != null && connection.getPeer().incarnation() == peer.incarnation();
  }

  synchronized long getQueuedBytes() {
    return queuedBytes;
  }

  synchronized long getSendableBytes(Connection caller) {
    return caller.equals(connection) ? queuedBytes : 0;
  }

  synchronized @Nullable OutgoingFrame pollFrame(Connection caller) {
    OutgoingFrame frame = caller.equals(connection) ? queue.poll() : null;
    if (frame != null) {
      queuedBytes -= frame.getRemainingBytes();
    }
    return frame;
  }

  /** Returns the peer of the current connection, or null without one. */
  @Nullable Peer findConnectedPeer() {
    return connection == null ? null : connection.getPeer();
  }

  /** Moves the current connection, and the frames for its incarnation, to {@code target}. */
  synchronized void transferConnection(Link target) {
    Connection transferred = Objects.requireNonNull(connection);
    connection = null;
    target.handleOpen(transferred, /* isOutbound= */ false);
    long incarnation = transferred.getPeer().incarnation();
    for (OutgoingFrame frame : queue) {
      if (frame.getTargetIncarnation() == incarnation) {
        queuedBytes -= frame.getRemainingBytes();
        target.sendFrame(frame);
      }
    }
    queue.removeIf(frame -> frame.getTargetIncarnation() == incarnation);
  }

  /**
   * Sends over {@code opened} from now on, because the peer may have abandoned an older connection
   * during a network cut. The older one still receives until it closes.
   */
  synchronized void handleOpen(Connection opened, boolean isOutbound) {
    Peer peer = opened.getPeer();
    if (lastPeer != null && lastPeer.incarnation() != peer.incarnation()) {
      absentIncarnations.clear();
      markAbsent(lastPeer);
    }
    for (OutgoingFrame frame : queue) {
      if (!isAddressedTo(frame, peer)) {
        markAbsent(new Peer(key.host(), key.port(), frame.getTargetIncarnation()));
        queuedBytes -= frame.getRemainingBytes();
      }
    }
    queue.removeIf(frame -> !isAddressedTo(frame, peer));
    // Only an outbound connection proves which process listens at the address.
    if (isOutbound) {
      unreportedExits.removeIf(absent -> absent.incarnation() == peer.incarnation());
      unreportedExits.forEach(owner::reportExit);
      unreportedExits.clear();
    }
    connecting &= !isOutbound;
    opened.setLink(this);
    connection = opened;
    lastPeer = peer;
    opened.scheduleFlush();
  }

  synchronized void handleClose(Connection closed) {
    if (closed.equals(connection)) {
      connection = null;
      if (key.service() == Service.CONTROL || !queue.isEmpty() || connecting) {
        remainingProbeCount = EXIT_PROBE_COUNT;
        startConnecting();
      } else {
        owner.removeLink(key);
      }
    }
  }

  void handleConnectFailure(boolean isRefused) {
    connecting = false;
    if (connection != null) {
      return;
    }

    if (!isRefused && --remainingProbeCount > 0) {
      startConnecting();
      return;
    }
    owner.removeLink(key);
    if (isRefused && lastPeer != null) {
      owner.reportRefusal(key, lastPeer);
    }
  }

  private void markAbsent(Peer peer) {
    absentIncarnations.add(peer.incarnation());
    unreportedExits.add(peer);
  }

  private void startConnecting() {
    if (!connecting) {
      connecting = true;
      owner.openConnection(key);
    }
  }

  private static boolean isAddressedTo(OutgoingFrame frame, Peer peer) {
    long target = frame.getTargetIncarnation();
    return target == Peer.ANY_INCARNATION || target == peer.incarnation();
  }
}
