package io.stagger.formats.arrow;

import io.airlift.compress.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;
import org.apache.commons.codec.digest.XXHash32;

/**
 * Decompresses an LZ4 frame with aircompressor, which reads only independent blocks. Arrow links
 * its blocks, and the stream of Commons Compress reads those too slowly.
 */
final class Lz4Frame {
  private static final int MAGIC = 0x184D2204;
  private static final int INDEPENDENT_BLOCKS = 0x20;
  private static final int BLOCK_CHECKSUM = 0x10;
  private static final int CONTENT_SIZE = 0x08;
  private static final int CONTENT_CHECKSUM = 0x04;
  private static final int WINDOW_BYTES = 64 * 1024;

  /** The largest literal length in a token. Further bytes add to it while they are 255. */
  private static final int MAX_TOKEN_LENGTH = 15;

  private Lz4Frame() {}

  /** Returns the {@code length} bytes of content of the little-endian heap buffer {@code frame}. */
  static byte[] decompressFrame(ByteBuffer frame, int length) {
    ArrowMessages.checkState(frame.getInt() == MAGIC, "a buffer is not an LZ4 frame");
    int flags = frame.get();
    // The block size and the header's checksum enclose the optional content size.
    frame.position(frame.position() + 2 + ((flags & CONTENT_SIZE) == 0 ? 0 : Long.BYTES));
    byte[] content = new byte[length];
    int position = 0;
    for (int header = frame.getInt(); header != 0; header = frame.getInt()) {
      ByteBuffer block = frame.slice(frame.position(), header & Integer.MAX_VALUE);
      frame.position(frame.position() + block.remaining());
      if ((flags & BLOCK_CHECKSUM) != 0) {
        verifyChecksum(block.array(), block.arrayOffset(), block.remaining(), frame.getInt());
      }
      if (header < 0) {
        block.get(0, content, position, block.remaining());
        position += block.remaining();
      } else {
        int start =
            (flags & INDEPENDENT_BLOCKS) == 0 ? Math.max(0, position - WINDOW_BYTES) : position;
        ByteBuffer input = prependLiterals(block, content, start, position - start);
        position =
            start
                + new Lz4Decompressor()
                    .decompress(
                        input.array(),
                        input.arrayOffset(),
                        input.position(),
                        content,
                        start,
                        length - start);
      }
    }
    ArrowMessages.checkState(position == length, "an LZ4 frame does not have its stated length");
    if ((flags & CONTENT_CHECKSUM) != 0) {
      verifyChecksum(content, 0, length, frame.getInt());
    }
    return content;
  }

  /**
   * Makes a linked block independent, by adding the content that it may refer to to its first
   * literals.
   */
  private static ByteBuffer prependLiterals(
      ByteBuffer block, byte[] content, int start, int length) {
    int token = Byte.toUnsignedInt(block.get());
    int literalLength = token >>> 4;
    for (int addend = literalLength == MAX_TOKEN_LENGTH ? 255 : 0;
        addend == 255;
        literalLength += addend) {
      addend = Byte.toUnsignedInt(block.get());
    }
    literalLength += length;
    ByteBuffer result = ByteBuffer.allocate(block.limit() + length + length / 255 + 2);
    result.put((byte) ((Math.min(literalLength, MAX_TOKEN_LENGTH) << 4) | (token & 0xF)));
    for (int rest = literalLength - MAX_TOKEN_LENGTH; rest >= 0; rest -= 255) {
      result.put((byte) Math.min(rest, 255));
    }
    return result.put(content, start, length).put(block);
  }

  private static void verifyChecksum(byte[] bytes, int start, int length, int expected) {
    var checksum = new XXHash32();
    checksum.update(bytes, start, length);
    ArrowMessages.checkState(
        (int) checksum.getValue() == expected, "an LZ4 frame has a wrong checksum");
  }
}
