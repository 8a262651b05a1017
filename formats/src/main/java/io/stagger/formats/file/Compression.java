package io.stagger.formats.file;

import com.github.luben.zstd.ZstdInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/** The compression of a whole file. */
enum Compression {
  NONE,
  GZIP,
  ZSTD;

  private static final int ZSTD_MAGIC = 0xFD2FB528;

  /** Parallel zstd compressors start with a skippable frame, whose low four bits are arbitrary. */
  private static final int ZSTD_SKIPPABLE_MAGIC = 0x184D2A50;

  /** Detects the compression from a file's first four bytes, read as a little-endian int. */
  static Compression detect(int magic) {
    if ((magic & 0xFFFFFF) == (GZIPInputStream.GZIP_MAGIC | 8 << 16)) {
      return GZIP;
    }
    return magic == ZSTD_MAGIC || (magic & ~0xF) == ZSTD_SKIPPABLE_MAGIC ? ZSTD : NONE;
  }

  /** Returns the decompressed content of {@code stored}. */
  ByteSource decompress(ByteSource stored) {
    return this == NONE ? stored : new StreamSource(position -> openStream(stored, position));
  }

  private InputStream openStream(ByteSource stored, long position) throws IOException {
    SourceInputStream compressed = new SourceInputStream(stored);
    InputStream stream =
        this == GZIP ? new StrictGzipStream(compressed) : new ZstdInputStream(compressed);
    try {
      stream.skipNBytes(position);
    } catch (IOException e) {
      stream.close();
      throw e;
    }
    return stream;
  }
}
