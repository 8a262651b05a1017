package io.stagger.formats.file;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;

/** The compression of a whole file. */
public enum Compression {
  NONE,
  GZIP,
  ZSTD,
  BZIP2,
  HADOOP_SNAPPY,
  HADOOP_DEFLATE;

  public static final Set<String> SUFFIXES =
      Set.of(".gz", ".gzip", ".zst", ".zstd", ".bz2", ".snappy", ".deflate");
  private static final int ZSTD_MAGIC = 0xFD2FB528;

  /** As in {@code zstd --long=31}. The decoder touches only as much window as it has output. */
  private static final int ZSTD_MAX_WINDOW_LOG = 31;

  /** "BZh" and the high bits of a digit. */
  private static final int BZIP2_MAGIC = 0x30685A42;

  /** Parallel zstd compressors start with a skippable frame, whose low four bits are arbitrary. */
  private static final int ZSTD_SKIPPABLE_MAGIC = 0x184D2A50;

  /** Detects the compression from the {@code head} of {@link FileFormat#matchesFile}. */
  static Compression detect(String fileName, ByteBuffer head) {
    int magic = head.getInt(0);
    // Hadoop's codecs have no magic number: a block length below 2^24, or the header of zlib.
    if ((magic & 0xFF) == 0 && endsWith(fileName, ".snappy")) {
      return HADOOP_SNAPPY;
    }
    if ((magic & 0x8F) == 8
        && Character.reverseBytes((char) magic) % 31 == 0
        && endsWith(fileName, ".deflate")) {
      return HADOOP_DEFLATE;
    }
    if ((magic & 0xFFFFFF) == (GZIPInputStream.GZIP_MAGIC | 8 << 16)) {
      return GZIP;
    }
    if ((magic & 0xF0FFFFFF) == BZIP2_MAGIC && !continuesAsText(head)) {
      return BZIP2;
    }
    return magic == ZSTD_MAGIC || (magic & ~0xF) == ZSTD_SKIPPABLE_MAGIC ? ZSTD : NONE;
  }

  private static boolean endsWith(String fileName, String suffix) {
    return fileName.regionMatches(
        true, fileName.length() - suffix.length(), suffix, 0, suffix.length());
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
            && !endsWith(fileName, ".parquet.snappy")
        ? fileName.substring(0, start)
        : fileName;
  }

  /**
   * Returns whether the local {@code file} has at least {@code byteCount} bytes of content. Unless
   * a gzip trailer states that size, decompresses the file, and returns false if it is corrupt.
   */
  public static boolean hasContentBytes(Path file, long byteCount) {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer head = ByteBuffer.allocate(FileFormat.MAGIC_BYTES).order(LITTLE_ENDIAN);
      readStoredBytes(file, channel, 0, head);
      Compression compression = detect(file.toString(), head);
      if (compression == NONE || byteCount == 0) {
        return channel.size() >= byteCount;
      }
      ByteBuffer trailer = ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN);
      readStoredBytes(file, channel, Math.max(0, channel.size() - Integer.BYTES), trailer);
      return (compression == GZIP && trailer.getInt(0) == (int) byteCount)
          || compression.canDecompress(
              (position, target) -> readStoredBytes(file, channel, position, target), byteCount);
    } catch (IOException e) {
      throw InputFile.createReadError(file.toString(), e);
    }
  }

  /** Returns whether the local {@code file} can be decompressed to its end. */
  public static boolean isIntact(Path file) {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteSource stored = (position, target) -> readStoredBytes(file, channel, position, target);
      ByteBuffer head = ByteBuffer.allocate(FileFormat.MAGIC_BYTES).order(LITTLE_ENDIAN);
      stored.read(0, head);
      return head.position() >= Integer.BYTES
          && detect(file.toString(), head).canDecompress(stored, 0);
    } catch (IOException e) {
      throw InputFile.createReadError(file.toString(), e);
    }
  }

  /** Throws unchecked exceptions, so that a disk error does not pass as corrupt content. */
  private static void readStoredBytes(
      Path file, FileChannel channel, long position, ByteBuffer target) {
    long origin = position - target.position();
    try {
      while (target.hasRemaining() && channel.read(target, origin + target.position()) >= 0) {}
    } catch (IOException e) {
      throw InputFile.createReadError(file.toString(), e);
    }
  }

  private boolean canDecompress(ByteSource stored, long byteCount) {
    try (ByteSource content = decompress(stored)) {
      return new SourceInputStream(content).transferTo(OutputStream.nullOutputStream())
          >= byteCount;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the decompressed content of {@code stored}. */
  ByteSource decompress(ByteSource stored) {
    return switch (this) {
      case NONE -> stored;
      case HADOOP_SNAPPY -> new DecompressedSource(stored, HadoopSnappyStream::new);
      case HADOOP_DEFLATE -> new DecompressedSource(stored, StrictZlibStream::new);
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
