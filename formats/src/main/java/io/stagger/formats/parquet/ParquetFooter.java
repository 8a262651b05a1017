package io.stagger.formats.parquet;

import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.SourceInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/** Reads the metadata at the end of a file. */
public final class ParquetFooter {
  /** The footer's length and the magic number. */
  private static final int TAIL_BYTES = 8;

  private ParquetFooter() {}

  /**
   * Returns the metadata, unless the {@code size} bytes of {@code source} do not end like Parquet.
   */
  public static Optional<FileMetaData> readMetadata(
      ByteSource source, long size, boolean skipsRowGroups) throws IOException {
    ByteBuffer tail = ByteBuffer.allocate(TAIL_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    source.read(Math.max(0, size - TAIL_BYTES), tail);
    long footerStart = size - TAIL_BYTES - Integer.toUnsignedLong(tail.getInt(0));
    if (tail.getInt(Integer.BYTES) != ParquetFormat.MAGIC || footerStart < 0) {
      return Optional.empty();
    }
    var footer = new SourceInputStream(source);
    footer.setPosition(footerStart);
    return Optional.of(Util.readFileMetaData(new BufferedInputStream(footer), skipsRowGroups));
  }
}
