package io.stagger.formats.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Positional reads of a stream, which it opens again whenever a read is not sequential. */
final class StreamSource implements ByteSource {
  /** Opens the content at a byte position. */
  @FunctionalInterface
  interface StreamOpener {
    InputStream open(long position) throws IOException;
  }

  private final StreamOpener opener;
  private final byte[] chunk = new byte[64 * 1024];
  private @Nullable InputStream stream;
  private long streamPosition;

  StreamSource(StreamOpener opener) {
    this.opener = opener;
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    if (stream == null || position != streamPosition) {
      close();
      stream = opener.open(position);
      streamPosition = position;
    }
    while (target.hasRemaining()) {
      int length = stream.read(chunk, 0, Math.min(chunk.length, target.remaining()));
      if (length < 0) {
        return;
      }
      target.put(chunk, 0, length);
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
