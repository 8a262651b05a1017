package io.stagger.transport;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Authenticated messages between nodes. A message arrives intact or not at all; it may be lost,
 * delayed, duplicated or reordered. Every method and callback runs on the event loop.
 *
 * <p>Callers bound the bytes that they have in flight. A message that exceeds the queue limit of
 * its connection is dropped.
 */
public interface Network {
  /** Nodes of different versions refuse each other, here and in Raft. */
  int PROTOCOL_VERSION = 5;

  /** The limit on the header and the payload of one message together. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** Handles the messages of one service. */
  @FunctionalInterface
  interface Receiver {
    /** Takes ownership of {@code header} and of {@code payload}, a little-endian heap buffer. */
    void onMessage(Peer sender, byte[] header, ByteBuffer payload);
  }

  /** Throws if a message of {@code byteCount} bytes cannot be sent. */
  static void checkMessageLength(long byteCount) {
    if (byteCount > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "A message of %d bytes exceeds the limit of %d".formatted(byteCount, MAX_MESSAGE_BYTES));
    }
  }

  Peer getLocalPeer();

  /** Returns the bytes that have arrived so far, including those of incomplete messages. */
  long getReceivedByteCount();

  /** Like {@link #getReceivedByteCount()}, for one connection. A new one may restart at 0. */
  long getReceivedByteCount(Peer sender, Service service);

  /** Returns the bytes of the messages that wait in this process, for all peers. */
  long getQueuedBytes();

  /** Drops the unsent messages for {@code target}, also those in the socket's buffer. */
  void discardQueuedMessages(Peer target, Service service);

  void setReceiver(Service service, Receiver receiver);

  /**
   * Sends {@code header} and the remaining bytes of {@code payload} without blocking. The position
   * of {@code payload} is unchanged, and the caller must not modify either content afterward.
   */
  void send(Peer target, Service service, byte[] header, ByteBuffer payload);

  default void send(Peer target, Service service, byte[] header) {
    send(target, service, header, ByteBuffer.allocate(0));
  }

  /**
   * Opens connections to {@code peers} in the background, and keeps them open until the next call.
   * This is a hint that shortens the delay of a first message.
   */
  default void keepConnected(Map<Service, List<Peer>> peers) {}

  /**
   * Repeats the control message {@code header} over the present connection to {@code target},
   * whenever the event loop is too busy to send to it. This is a hint that prevents a false
   * failure.
   */
  default void setBusySignal(Peer target, byte[] header) {}

  /**
   * Opens a new connection to the address of {@code peer}, and reports once whether that
   * incarnation accepted it. A message proves less: it may use a connection that the peer opened.
   */
  void probeAddress(Peer peer, Consumer<Boolean> onResult);

  /**
   * Registers the listener that learns of a peer whose process has ended: its control connection
   * closed and its port then refused a new one, or another incarnation answered. This is a hint
   * that shortens failure detection. A silent failure gives no call.
   */
  void setExitListener(Consumer<Peer> listener);
}
