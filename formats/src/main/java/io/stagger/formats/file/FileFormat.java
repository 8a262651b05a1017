package io.stagger.formats.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The format of a file's decompressed content. A format is a service provider that implements
 * {@code EdgeFormat}, {@code PointFormat} or both.
 */
public interface FileFormat {
  /** The number of bytes that {@link #readsOutsideSplit} gets. */
  int HEAD_BYTES = 128;

  /** The number of bytes that identify a format or a compression. */
  int MAGIC_BYTES = 10;

  /**
   * Returns whether a file has this format.
   *
   * @param fileName in lower case, without the suffix of a compression
   * @param head the first {@link #MAGIC_BYTES} bytes in little-endian order, with zeros after the
   *     end of a shorter file
   */
  boolean matchesFile(String fileName, ByteBuffer head);

  /** Returns whether {@code fileName} states this format, and no file of the format is empty. */
  default boolean predictsMagic(String fileName) {
    return false;
  }

  /** Returns whether {@code fileName} suggests this format, and the format compresses its rows. */
  default boolean predictsCompressedRows(String fileName) {
    return false;
  }

  /** Returns whether a reader of the file that starts with {@code head} may read any part of it. */
  default boolean readsOutsideSplit(ByteBuffer head) {
    return false;
  }

  /** Predicts from {@code fileName} that one split gets all rows. Only balance depends on it. */
  static boolean hasCompressionSuffix(String fileName) {
    return !Compression.removeSuffix(fileName).equals(fileName);
  }

  /** Predicts from {@code fileName} that a byte range says little about its number of rows. */
  static boolean isEncoded(String fileName) {
    return hasCompressionSuffix(fileName)
        || FormatRegistry.FORMATS.stream()
            .anyMatch(format -> format.predictsCompressedRows(fileName));
  }

  /** Returns whether the reader of a split of {@code file} may read far outside that split. */
  static boolean needsWholeFile(InputFile file) {
    ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try (ByteSource source = file.opener().open()) {
      source.read(0, head);
    } catch (IOException e) {
      throw InputFile.createReadError(file.name(), e);
    }
    return Compression.detect(file.name(), head) != Compression.NONE
        || FormatRegistry.detectFormat(file.name(), head).readsOutsideSplit(head.flip());
  }
}
