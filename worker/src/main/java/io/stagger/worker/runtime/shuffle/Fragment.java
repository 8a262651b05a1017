package io.stagger.worker.runtime.shuffle;

import java.nio.ByteBuffer;

/**
 * Consecutive bytes of a packet. The fragments of a packet take one route and stay in order.
 *
 * @param operation the index of the collective operation among those that share the exchange
 */
record Fragment(
    int operation, int sourceThread, int targetThread, int packetLength, ByteBuffer content) {
  static final int HEADER_BYTES = Byte.BYTES + 4 * Integer.BYTES;

  /** Returns a fragment of no packet, which makes its target wait for one more direct link. */
  static Fragment announceDirectLink(int sourceThread, int targetThread) {
    return new Fragment(0, sourceThread, targetThread, -1, ByteBuffer.allocate(0));
  }

  boolean announcesDirectLink() {
    return packetLength < 0;
  }

  static Fragment readFrom(ByteBuffer headers, ByteBuffer payload) {
    int operation = headers.get();
    int sourceThread = headers.getInt();
    int targetThread = headers.getInt();
    int packetLength = headers.getInt();
    int length = headers.getInt();
    ByteBuffer content = payload.slice(payload.position(), length);
    payload.position(payload.position() + length);
    return new Fragment(operation, sourceThread, targetThread, packetLength, content);
  }

  void writeHeader(ByteBuffer headers) {
    headers
        .put((byte) operation)
        .putInt(sourceThread)
        .putInt(targetThread)
        .putInt(packetLength)
        .putInt(content.remaining());
  }

  int getEncodedLength() {
    return HEADER_BYTES + content.remaining();
  }
}
