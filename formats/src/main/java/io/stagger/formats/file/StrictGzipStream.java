package io.stagger.formats.file;

import java.io.IOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Fails unless the last gzip member ends at the end of the file. {@link GZIPInputStream} treats a
 * corrupt or unreadable header of a later member as the end of the content, which would drop rows.
 */
final class StrictGzipStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 64 * 1024;
  private static final int TRAILER_BYTES = 8;

  private final SourceInputStream source;
  private long bufferEndPosition;

  StrictGzipStream(SourceInputStream source) throws IOException {
    super(source, BUFFER_BYTES);
    this.source = source;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    bufferEndPosition = source.getPosition();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int byteCount = super.read(target, offset, length);
    if (byteCount < 0) {
      source.setPosition(bufferEndPosition - inf.getRemaining() + TRAILER_BYTES);
      if (source.available() > 0) {
        throw new ZipException("no valid gzip header at byte " + source.getPosition());
      }
    }
    return byteCount;
  }
}
