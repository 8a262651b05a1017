package io.stagger.formats.file;

import com.github.luben.zstd.ZstdInputStream;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/** The compression of a whole file. */
enum Compression {
  NONE,
  GZIP,
  ZSTD;

  private static final Pattern SUFFIX = Pattern.compile("(?i)\\.(gz|gzip|zst|zstd)$");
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

  static String removeSuffix(String fileName) {
    return SUFFIX.matcher(fileName).replaceFirst("");
  }

  /** Returns the decompressed content of {@code stored}. */
  ByteSource decompress(ByteSource stored) {
    return switch (this) {
      case NONE -> stored;
      case GZIP -> new DecompressedSource(stored, StrictGzipStream::new);
      case ZSTD -> new DecompressedSource(stored, ZstdInputStream::new);
    };
  }
}
