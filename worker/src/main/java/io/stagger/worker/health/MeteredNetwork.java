package io.stagger.worker.health;

import io.stagger.transport.ForwardingNetwork;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/**
 * A worker's network, with a count of the sent bytes and with echo requests. A request and its
 * reply use the connection of a service, so they wait behind that service's earlier messages.
 */
final class MeteredNetwork extends ForwardingNetwork {
  /** No service sends this prefix: it is neither an attempt's id nor a Protocol Buffers message. */
  private static final byte[] ECHO_PREFIX = "\377echo".getBytes(StandardCharsets.ISO_8859_1);

  private static final int ECHO_HEADER_BYTES = ECHO_PREFIX.length + 1 + Long.BYTES;
  private static final byte REQUEST = 0;
  private static final byte REPLY = 1;

  private final BiConsumer<Peer, Service> onSend;
  private final LongConsumer onEchoReply;
  private long sentByteCount;

  MeteredNetwork(Network network, BiConsumer<Peer, Service> onSend, LongConsumer onEchoReply) {
    super(network);
    this.onSend = onSend;
    this.onEchoReply = onEchoReply;
  }

  /** Includes the bytes that are still queued. */
  long getSentByteCount() {
    return sentByteCount;
  }

  /** The request and its reply each have a payload of {@code byteCount} bytes. */
  void requestEcho(Peer target, Service service, long echoId, int byteCount) {
    network.send(target, service, encodeEcho(REQUEST, echoId), ByteBuffer.allocate(byteCount));
  }

  private static byte[] encodeEcho(byte kind, long echoId) {
    return ByteBuffer.allocate(ECHO_HEADER_BYTES)
        .put(ECHO_PREFIX)
        .put(kind)
        .putLong(echoId)
        .array();
  }

  private static boolean isEcho(byte[] header) {
    return header.length == ECHO_HEADER_BYTES
        && Arrays.equals(header, 0, ECHO_PREFIX.length, ECHO_PREFIX, 0, ECHO_PREFIX.length);
  }

  @Override
  public void setReceiver(Service service, Receiver receiver) {
    network.setReceiver(
        service,
        (sender, header, payload) -> {
          if (!isEcho(header)) {
            receiver.onMessage(sender, header, payload);
            return;
          }
          long echoId = ByteBuffer.wrap(header).getLong(ECHO_PREFIX.length + 1);
          if (header[ECHO_PREFIX.length] == REQUEST) {
            network.send(sender, service, encodeEcho(REPLY, echoId), payload);
          } else {
            onEchoReply.accept(echoId);
          }
        });
  }

  @Override
  public void send(Peer target, Service service, byte[] header, ByteBuffer payload) {
    sentByteCount += (long) header.length + payload.remaining();
    network.send(target, service, header, payload);
    onSend.accept(target, service);
  }
}
