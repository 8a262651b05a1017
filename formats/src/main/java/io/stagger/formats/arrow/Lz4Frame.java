package io.stagger.formats.arrow;

import io.airlift.compress.lz4.Lz4Decompressor;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.commons.codec.digest.XXHash32;

/**
 * Decompresses an LZ4 frame with aircompressor, which reads only independent blocks. Arrow links
 * its blocks, and the stream of Commons Compress reads those too slowly.
 */
final class Lz4Frame extends InputStream {
  private static final int MAGIC = 0x184D2204;
  private static final int INDEPENDENT_BLOCKS = 0x20;
  private static final int BLOCK_CHECKSUM = 0x10;
  private static final int CONTENT_SIZE = 0x08;
  private static final int CONTENT_CHECKSUM = 0x04;
  private static final int WINDOW_BYTES = 64 * 1024;

  /** The largest literal length in a token. Further bytes add to it while they are 255. */
  private static final int MAX_TOKEN_LENGTH = 15;

  private final DataInputStream frame;
  private final int flags;
  private final int maxBlockBytes;
  private final XXHash32 contentChecksum = new XXHash32();

  /** The current block, after the content that it may refer to. */
  private final byte[] content;

  private int position;
  private int limit;
  private boolean isFinished;

  /** {@code length} is the stated length of the content. */
  Lz4Frame(InputStream stored, long length) throws IOException {
    frame = new DataInputStream(stored);
    ArrowMessages.checkState(readInt() == MAGIC, "a buffer is not an LZ4 frame");
    flags = frame.readByte();
    maxBlockBytes = 1 << (8 + 2 * ((frame.readByte() >> 4) & 7));
    // The header's checksum follows the optional content size.
    frame.skipNBytes(1 + ((flags & CONTENT_SIZE) == 0 ? 0 : Long.BYTES));
    content = new byte[(int) Math.min(length, WINDOW_BYTES + maxBlockBytes)];
  }

  @Override
  public int read() throws IOException {
    return hasContent() ? Byte.toUnsignedInt(content[position++]) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int maxCount) throws IOException {
    if (!hasContent()) {
      return -1;
    }
    int count = Math.min(maxCount, limit - position);
    System.arraycopy(content, position, target, offset, count);
    position += count;
    return count;
  }

  private boolean hasContent() throws IOException {
    while (position == limit && !isFinished) {
      int header = readInt();
      isFinished = header == 0;
      if (!isFinished) {
        readBlock(header & Integer.MAX_VALUE, /* isCompressed= */ header > 0);
      } else if ((flags & CONTENT_CHECKSUM) != 0) {
        verifyChecksum(contentChecksum);
      }
    }
    return position < limit;
  }

  private void readBlock(int byteCount, boolean isCompressed) throws IOException {
    ArrowMessages.checkState(byteCount <= maxBlockBytes, "an LZ4 block exceeds its stated size");
    byte[] block = new byte[byteCount];
    frame.readFully(block);
    if ((flags & BLOCK_CHECKSUM) != 0) {
      var checksum = new XXHash32();
      checksum.update(block);
      verifyChecksum(checksum);
    }
    position = (flags & INDEPENDENT_BLOCKS) == 0 ? Math.min(limit, WINDOW_BYTES) : 0;
    if (isCompressed) {
      ByteBuffer input =
          prependLiterals(ByteBuffer.wrap(block), content, limit - position, position);
      limit =
          new Lz4Decompressor()
              .decompress(input.array(), 0, input.position(), content, 0, content.length);
    } else {
      System.arraycopy(content, limit - position, content, 0, position);
      System.arraycopy(block, 0, content, position, byteCount);
      limit = position + byteCount;
    }
    if ((flags & CONTENT_CHECKSUM) != 0) {
      contentChecksum.update(content, position, limit - position);
    }
  }

  private int readInt() throws IOException {
    return Integer.reverseBytes(frame.readInt());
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

  private void verifyChecksum(XXHash32 checksum) throws IOException {
    ArrowMessages.checkState(
        (int) checksum.getValue() == readInt(), "an LZ4 frame has a wrong checksum");
  }
}
