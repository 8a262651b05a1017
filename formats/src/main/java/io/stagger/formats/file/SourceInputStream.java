package io.stagger.formats.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** A seekable stream over a {@link ByteSource}, which stays open when the stream is closed. */
public final class SourceInputStream extends InputStream {
  private final ByteSource source;
  private long position;

  public SourceInputStream(ByteSource source) {
    this.source = source;
  }

  public long getPosition() {
    return position;
  }

  public void setPosition(long position) {
    this.position = position;
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : value[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(target, offset, length);
    source.read(position, buffer);
    int byteCount = buffer.position() - offset;
    position += byteCount;
    return byteCount == 0 && length > 0 ? -1 : byteCount;
  }

  /** GZIPInputStream of some JDK releases ignores further gzip members when this returns 0. */
  @Override
  public int available() throws IOException {
    ByteBuffer next = ByteBuffer.allocate(1);
    source.read(position, next);
    return next.position();
  }
}
