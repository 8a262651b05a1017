package io.stagger.formats.file;

import io.airlift.compress.MalformedInputException;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * The blocks of Hadoop's SnappyCodec: each has its length, and then chunks with their compressed
 * lengths. The stream of aircompressor takes a truncation inside a block for the end of the file.
 */
final class HadoopSnappyStream extends InputStream {
  /** Hadoop's buffer has 256 KiB by default. The limit bounds what a corrupt length allocates. */
  private static final int MAX_CHUNK_BYTES = 64 << 20;

  private final DataInputStream input;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private int remainingBlockBytes;

  HadoopSnappyStream(SourceInputStream compressed) {
    input = new DataInputStream(new BufferedInputStream(compressed));
  }

  @Override
  public int read() throws IOException {
    return hasContent() ? Byte.toUnsignedInt(chunk.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (!hasContent()) {
      return -1;
    }
    int byteCount = Math.min(length, chunk.remaining());
    chunk.get(target, offset, byteCount);
    return byteCount;
  }

  private boolean hasContent() throws IOException {
    try {
      while (!chunk.hasRemaining()) {
        if (remainingBlockBytes != 0) {
          readChunk();
        } else if (input.available() > 0) {
          remainingBlockBytes = input.readInt();
        } else {
          return false;
        }
      }
      return true;
    } catch (EOFException e) {
      throw new IOException("the file is truncated inside a Snappy block", e);
    } catch (MalformedInputException | IllegalArgumentException e) {
      throw new IOException("a Snappy block is corrupt: " + e.getMessage(), e);
    }
  }

  private void readChunk() throws IOException {
    byte[] compressed = new byte[checkLength(input.readInt(), 1, MAX_CHUNK_BYTES)];
    input.readFully(compressed);
    int length =
        checkLength(
            SnappyDecompressor.getUncompressedLength(compressed, 0),
            0,
            Math.min(MAX_CHUNK_BYTES, remainingBlockBytes));
    chunk = chunk.capacity() < length ? ByteBuffer.allocate(length) : chunk;
    new SnappyDecompressor().decompress(compressed, 0, compressed.length, chunk.array(), 0, length);
    chunk.clear().limit(length);
    remainingBlockBytes -= length;
  }

  private static int checkLength(int length, int minLength, int maxLength) throws IOException {
    if (length < minLength || length > maxLength) {
      throw new IOException(
          "a Snappy block is corrupt: a chunk has the length %d, but must have %d to %d"
              .formatted(length, minLength, maxLength));
    }
    return length;
  }
}
