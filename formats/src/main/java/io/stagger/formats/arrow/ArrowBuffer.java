package io.stagger.formats.arrow;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.luben.zstd.ZstdInputStream;
import io.stagger.formats.file.OpenSplit;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.arrow.flatbuf.BodyCompression;
import org.apache.arrow.flatbuf.CompressionType;
import org.jspecify.annotations.Nullable;

/**
 * The content of one buffer, of which only a window is in memory. Nothing is read before the first
 * access. Any order of accesses is valid, but a step back restarts the decompression.
 */
final class ArrowBuffer {
  /** The size of the first window, which doubles with each further one up to {@code maxBytes}. */
  record WindowSize(int initialBytes, int maxBytes) {
    /** For content with random accesses. */
    static final WindowSize WHOLE = new WindowSize(Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private static final long UNCOMPRESSED = -1;

  /** A window keeps the offset of a value, which is read again after that of the next one. */
  private static final int OVERLAP_BYTES = Long.BYTES;

  private final OpenSplit split;
  private final long storedEnd;
  private final int maxWindowBytes;
  private @Nullable BodyCompression compression;
  private long storedStart;
  private long length = -1;
  private int windowBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;

  /** Continues at the end of the window. */
  private @Nullable InputStream decoder;

  ArrowBuffer(
      OpenSplit split,
      long storedStart,
      long storedLength,
      @Nullable BodyCompression compression,
      WindowSize windowSize) {
    this.split = split;
    this.storedStart = storedStart;
    this.compression = compression;
    storedEnd = storedStart + storedLength;
    windowBytes = windowSize.initialBytes();
    maxWindowBytes = windowSize.maxBytes();
  }

  byte getByte(long position) {
    int offset = locateBytes(position, Byte.BYTES);
    return window.get(offset);
  }

  short getShort(long index) {
    int offset = locateBytes(index * Short.BYTES, Short.BYTES);
    return window.getShort(offset);
  }

  int getInt(long index) {
    int offset = locateBytes(index * Integer.BYTES, Integer.BYTES);
    return window.getInt(offset);
  }

  long getLong(long index) {
    int offset = locateBytes(index * Long.BYTES, Long.BYTES);
    return window.getLong(offset);
  }

  byte[] copyBytes(long position, int count) {
    int offset = locateBytes(position, count);
    byte[] bytes = new byte[count];
    window.get(offset, bytes);
    return bytes;
  }

  float[] copyFloats(long index, int count) {
    int byteCount = Math.multiplyExact(count, Float.BYTES);
    int offset = locateBytes(index * Float.BYTES, byteCount);
    float[] floats = new float[count];
    window.slice(offset, byteCount).order(LITTLE_ENDIAN).asFloatBuffer().get(floats);
    return floats;
  }

  /** Makes the window cover {@code count} bytes at {@code position}, and returns their offset. */
  private int locateBytes(long position, int count) {
    if (position < windowStart || count < 0 || position - windowStart > window.limit() - count) {
      moveWindow(position, count);
    }
    return (int) (position - windowStart);
  }

  private void moveWindow(long position, int count) {
    if (length < 0) {
      readLength();
    }
    Objects.checkFromIndexSize(position, count, length);
    long start = length <= windowBytes ? 0 : Math.max(0, position - OVERLAP_BYTES);
    long byteCount = Math.min(length - start, Math.max(windowBytes, position + count - start));
    try {
      window =
          compression == null
              ? ArrowMessages.readBytes(split, storedStart + start, byteCount)
              : decompressWindow(compression, start, ArrowMessages.checkBufferLength(byteCount));
      windowStart = start;
      if (start + byteCount == length) {
        verifyRest();
      } else if (windowBytes < maxWindowBytes) {
        // A decoder is larger than a small window, and a table may have thousands of columns.
        closeDecoder();
        windowBytes = (int) Math.min(2L * windowBytes, maxWindowBytes);
      }
    } catch (IOException e) {
      throw createDecodingError(e);
    }
  }

  private void readLength() {
    long statedLength = UNCOMPRESSED;
    if (compression != null && storedStart < storedEnd) {
      ArrowMessages.checkState(storedEnd - storedStart >= Long.BYTES, "a buffer has no length");
      statedLength = ArrowMessages.readBytes(split, storedStart, Long.BYTES).getLong();
      storedStart += Long.BYTES;
    }
    compression = statedLength == UNCOMPRESSED ? null : compression;
    length = compression == null ? storedEnd - storedStart : statedLength;
  }

  private ByteBuffer decompressWindow(BodyCompression codec, long start, int byteCount)
      throws IOException {
    InputStream input = decoder;
    if (input == null || start < windowStart) {
      closeDecoder();
      var stored = new StoredStream();
      input =
          codec.codec() == CompressionType.LZ4_FRAME
              ? new Lz4Frame(stored, length)
              : new ZstdInputStream(stored);
      decoder = input;
      window = ByteBuffer.allocate(0);
      windowStart = 0;
    }
    long decodedEnd = windowStart + window.limit();
    int keptCount = (int) Math.max(0, decodedEnd - start);
    byte[] content = new byte[byteCount];
    window.get(window.limit() - keptCount, content, 0, keptCount);
    input.skipNBytes(Math.max(0, start - decodedEnd));
    checkLength(
        input.readNBytes(content, keptCount, byteCount - keptCount) == byteCount - keptCount);
    return ByteBuffer.wrap(content).order(LITTLE_ENDIAN);
  }

  /** Decompresses what follows the window, since a checksum is at the end. */
  void verifyRest() {
    try {
      if (decoder != null) {
        decoder.skipNBytes(length - windowStart - window.limit());
        checkLength(decoder.read() < 0);
        closeDecoder();
      }
    } catch (IOException e) {
      throw createDecodingError(e);
    }
  }

  private void closeDecoder() throws IOException {
    if (decoder != null) {
      decoder.close();
      decoder = null;
    }
  }

  private static void checkLength(boolean isValid) {
    ArrowMessages.checkState(isValid, "a compressed buffer does not have its stated length");
  }

  private static IllegalStateException createDecodingError(IOException cause) {
    return new IllegalStateException("a compressed buffer is damaged: " + cause, cause);
  }

  /** The stored bytes, read one window at a time. */
  private final class StoredStream extends InputStream {
    private static final int MAX_CHUNK_BYTES = 4 << 20;

    private long position = storedStart;
    private ByteBuffer chunk = ByteBuffer.allocate(0);

    private boolean hasBytes() {
      if (!chunk.hasRemaining() && position < storedEnd) {
        int chunkBytes = Math.min(windowBytes, MAX_CHUNK_BYTES);
        chunk =
            ArrowMessages.readBytes(split, position, Math.min(chunkBytes, storedEnd - position));
        position += chunk.limit();
      }
      return chunk.hasRemaining();
    }

    @Override
    public int read() {
      return hasBytes() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int maxCount) {
      if (!hasBytes()) {
        return -1;
      }
      int count = Math.min(maxCount, chunk.remaining());
      chunk.get(target, offset, count);
      return count;
    }
  }
}
