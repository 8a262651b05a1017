package io.stagger.formats.file;

import java.io.IOException;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/** Concatenated zlib streams. The JDK's stream ignores whatever follows the first. */
final class StrictZlibStream extends InflaterInputStream {
  private static final int BUFFER_BYTES = 64 * 1024;

  StrictZlibStream(SourceInputStream compressed) {
    super(compressed, new Inflater(), BUFFER_BYTES);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int byteCount = super.read(target, offset, length);
    while (byteCount < 0 && (inf.getRemaining() > 0 || in.available() > 0)) {
      if (inf.needsDictionary()) {
        throw new IOException("the zlib stream needs a preset dictionary");
      }
      int remainingBytes = inf.getRemaining();
      inf.reset();
      inf.setInput(buf, len - remainingBytes, remainingBytes);
      byteCount = super.read(target, offset, length);
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    inf.end();
    super.close();
  }
}
