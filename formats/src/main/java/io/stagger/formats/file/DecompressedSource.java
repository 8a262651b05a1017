package io.stagger.formats.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Positional reads of compressed content. A read that is not sequential restarts decompression. */
final class DecompressedSource implements ByteSource {
  @FunctionalInterface
  interface Decompressor {
    InputStream openStream(SourceInputStream compressed) throws IOException;
  }

  private final ByteSource stored;
  private final Decompressor decompressor;
  private final byte[] chunk = new byte[64 * 1024];
  private @Nullable InputStream stream;
  private long streamPosition;

  DecompressedSource(ByteSource stored, Decompressor decompressor) {
    this.stored = stored;
    this.decompressor = decompressor;
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    if (stream == null || position != streamPosition) {
      close();
      stream = decompressor.openStream(new SourceInputStream(stored));
      streamPosition = position;
      stream.skipNBytes(position);
    }
    while (target.hasRemaining()) {
      int length =
          target.hasArray()
              ? stream.read(
                  target.array(), target.arrayOffset() + target.position(), target.remaining())
              : stream.read(chunk, 0, Math.min(chunk.length, target.remaining()));
      if (length < 0) {
        return;
      } else if (target.hasArray()) {
        target.position(target.position() + length);
      } else {
        target.put(chunk, 0, length);
      }
      streamPosition += length;
    }
  }

  @Override
  public void close() throws IOException {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
