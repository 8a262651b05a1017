package io.stagger.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import io.stagger.transport.Network;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Parses frames: the header length and the payload length as big-endian 32-bit integers, then the
 * header and the payload. Unlike Netty's length-field decoder it accumulates nothing, so each byte
 * is copied once, into the array that the receiver keeps.
 */
final class FrameReader {
  static final int PREFIX_BYTES = 2 * Integer.BYTES;

  record Frame(ByteBuffer header, ByteBuffer payload) {}

  private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
  private @Nullable Frame partialFrame;

  /** Returns the next frame, or null after consuming all of {@code input} without completing it. */
  @Nullable Frame readFrame(ByteBuf input) {
    Frame frame = partialFrame;
    if (frame == null) {
      if (!fillBuffer(prefix, input)) {
        return null;
      }
      frame = allocateFrame(prefix.getInt(0), prefix.getInt(Integer.BYTES));
      prefix.clear();
    }
    if (!fillBuffer(frame.header(), input) || !fillBuffer(frame.payload(), input)) {
      partialFrame = frame;
      return null;
    }
    partialFrame = null;
    frame.header().flip();
    frame.payload().flip();
    return frame;
  }

  private static Frame allocateFrame(int headerLength, int payloadLength) {
    if (headerLength < 0
        || payloadLength < 0
        || (long) headerLength + payloadLength > Network.MAX_MESSAGE_BYTES) {
      throw new CorruptedFrameException(
          "Invalid frame: header length %d, payload length %d, limit %d"
              .formatted(headerLength, payloadLength, Network.MAX_MESSAGE_BYTES));
    }
    return new Frame(
        ByteBuffer.allocate(headerLength),
        ByteBuffer.allocate(payloadLength).order(ByteOrder.LITTLE_ENDIAN));
  }

  private static boolean fillBuffer(ByteBuffer target, ByteBuf input) {
    int length = Math.min(target.remaining(), input.readableBytes());
    input.readBytes(target.array(), target.arrayOffset() + target.position(), length);
    return !target.position(target.position() + length).hasRemaining();
  }
}
