package io.stagger.formats.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;
import java.util.regex.Pattern;

/** The format of a file's decompressed content. */
public enum FileFormat {
  TEXT,
  NPY,
  FVECS,
  PARQUET;

  private static final int HEAD_BYTES = 128;
  private static final int NPY_MAGIC = 0x4D554E93;
  private static final int PARQUET_MAGIC = 0x31524150;
  private static final Pattern COMPRESSION_SUFFIX = Pattern.compile("\\.(gz|gzip|zst|zstd)$");

  /** Detects the format from the first four bytes. An fvecs file has only its name to go by. */
  static FileFormat detect(String fileName, int magic) {
    return switch (magic) {
      case NPY_MAGIC -> NPY;
      case PARQUET_MAGIC -> PARQUET;
      default -> removeCompressionSuffix(fileName).endsWith(".fvecs") ? FVECS : TEXT;
    };
  }

  /** Predicts from {@code fileName} that one split gets all rows. Only balance depends on it. */
  public static boolean hasCompressionSuffix(String fileName) {
    return COMPRESSION_SUFFIX.matcher(fileName.toLowerCase(Locale.ROOT)).find();
  }

  /** Predicts from {@code fileName} that a byte range says little about its number of rows. */
  public static boolean isEncoded(String fileName) {
    return hasCompressionSuffix(fileName) || fileName.endsWith(".parquet");
  }

  /** Returns whether the reader of a split of {@code file} may read far outside that split. */
  public static boolean needsWholeFile(InputFile file) {
    ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try (ByteSource source = file.opener().open()) {
      source.read(0, head);
    } catch (IOException e) {
      throw FileAccess.createReadError(file.name(), e);
    }
    int magic = head.getInt(0);
    // The only boolean in a .npy header is fortran_order.
    boolean isColumnMajor =
        magic == NPY_MAGIC && ISO_8859_1.decode(head.flip()).toString().contains("True");
    return isColumnMajor || magic == PARQUET_MAGIC || Compression.detect(magic) != Compression.NONE;
  }

  private static String removeCompressionSuffix(String fileName) {
    return COMPRESSION_SUFFIX.matcher(fileName.toLowerCase(Locale.ROOT)).replaceFirst("");
  }
}
