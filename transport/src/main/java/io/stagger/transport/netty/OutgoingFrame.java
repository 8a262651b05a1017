package io.stagger.transport.netty;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** A queued message. It is encoded in pieces as the socket drains, so queuing copies nothing. */
final class OutgoingFrame {
  private final long targetIncarnation;
  private final ByteBuffer header;
  private final ByteBuffer payload;
  private boolean prefixWritten;

  OutgoingFrame(long targetIncarnation, byte[] header, ByteBuffer payload) {
    this.targetIncarnation = targetIncarnation;
    this.header = ByteBuffer.wrap(header);
    this.payload = payload.slice();
  }

  long getTargetIncarnation() {
    return targetIncarnation;
  }

  int getRemainingBytes() {
    return (prefixWritten ? 0 : FrameReader.PREFIX_BYTES)
        + header.remaining()
        + payload.remaining();
  }

  /** Appends as many bytes as fit in {@code output}, and returns whether the frame is complete. */
  boolean writeTo(ByteBuf output) {
    if (!prefixWritten) {
      if (!output.isWritable(FrameReader.PREFIX_BYTES)) {
        return false;
      }
      output.writeInt(header.remaining()).writeInt(payload.remaining());
      prefixWritten = true;
    }
    return drainBuffer(header, output) && drainBuffer(payload, output);
  }

  private static boolean drainBuffer(ByteBuffer source, ByteBuf output) {
    int length = Math.min(source.remaining(), output.writableBytes());
    if (length > 0) {
      output.writeBytes(source.limit(source.position() + length));
      source.limit(source.capacity());
    }
    return !source.hasRemaining();
  }
}
