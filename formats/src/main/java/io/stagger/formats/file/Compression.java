package io.stagger.formats.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;

/** The compression of a whole file. */
public enum Compression {
  NONE,
  GZIP,
  ZSTD,
  BZIP2;

  public static final Set<String> SUFFIXES = Set.of(".gz", ".gzip", ".zst", ".zstd", ".bz2");
  private static final int ZSTD_MAGIC = 0xFD2FB528;

  /** As in {@code zstd --long=31}. The decoder touches only as much window as it has output. */
  private static final int ZSTD_MAX_WINDOW_LOG = 31;

  /** "BZh" and the high bits of a digit. */
  private static final int BZIP2_MAGIC = 0x30685A42;

  /** Parallel zstd compressors start with a skippable frame, whose low four bits are arbitrary. */
  private static final int ZSTD_SKIPPABLE_MAGIC = 0x184D2A50;

  /** Detects the compression from the {@code head} of {@link FileFormat#matchesFile}. */
  static Compression detect(ByteBuffer head) {
    int magic = head.getInt(0);
    if ((magic & 0xFFFFFF) == (GZIPInputStream.GZIP_MAGIC | 8 << 16)) {
      return GZIP;
    }
    if ((magic & 0xF0FFFFFF) == BZIP2_MAGIC && !continuesAsText(head)) {
      return BZIP2;
    }
    return magic == ZSTD_MAGIC || (magic & ~0xF) == ZSTD_SKIPPABLE_MAGIC ? ZSTD : NONE;
  }

  /** An id may start like bzip2, whose first block starts with "1AY&SY" or a control character. */
  private static boolean continuesAsText(ByteBuffer head) {
    String next =
        ISO_8859_1.decode(head.duplicate().limit(FileFormat.MAGIC_BYTES).position(4)).toString();
    return !next.startsWith("\u0017") && !"1AY&SY".startsWith(next.replaceFirst("\0+\\z", ""));
  }

  /** Returns whether {@code fileName} ends with one of {@link #SUFFIXES}, ignoring case. */
  public static boolean hasSuffix(String fileName) {
    return !removeSuffix(fileName).equals(fileName);
  }

  /** Returns {@code fileName} without the suffix that {@link #hasSuffix} finds. */
  public static String removeSuffix(String fileName) {
    // Every worker asks this of every file, and a search from the start takes a microsecond.
    int start = Math.max(0, fileName.lastIndexOf('.'));
    return SUFFIXES.contains(fileName.substring(start).toLowerCase(Locale.ROOT))
        ? fileName.substring(0, start)
        : fileName;
  }

  /** Returns the decompressed content of {@code stored}. */
  ByteSource decompress(ByteSource stored) {
    return switch (this) {
      case NONE -> stored;
      case GZIP -> new DecompressedSource(stored, StrictGzipStream::new);
      case ZSTD ->
          new DecompressedSource(
              stored, input -> new ZstdInputStream(input).setLongMax(ZSTD_MAX_WINDOW_LOG));
      case BZIP2 ->
          new DecompressedSource(
              stored,
              input -> new BZip2CompressorInputStream(new BufferedInputStream(input), true));
    };
  }
}
