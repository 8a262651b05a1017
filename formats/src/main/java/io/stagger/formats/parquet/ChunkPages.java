package io.stagger.formats.parquet;

import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.file.SourceInputStream;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/**
 * Reads the pages of one column chunk on demand, into buffers that it reuses. The reader of
 * parquet-java first loads a whole row group. journal/parquet-reader.md compares the two.
 */
final class ChunkPages {
  /** Bounds the number of requests to an object store, since the columns are read in turns. */
  private static final int MIN_PREFETCHED_CHUNK_BYTES = 1 << 20;

  private static final int MAX_BUFFER_BYTES = 4 << 20;

  private static final class PositionedStream extends BufferedInputStream {
    private final SourceInputStream source;

    PositionedStream(SourceInputStream source, int bufferBytes) {
      super(source, bufferBytes);
      this.source = source;
    }

    /** Returns the file position of the next byte. */
    long getPosition() {
      return source.getPosition() - (count - pos);
    }

    int getCapacity() {
      return buf.length;
    }
  }

  private final ColumnMetaData chunk;
  private final PositionedStream buffered;
  private final DataInputStream input;
  private final long endPosition;
  private byte[] stored = {};
  private byte[] decompressed = {};

  /** Starts at the page header at the file position {@code position}. */
  ChunkPages(OpenSplit file, ColumnMetaData chunk, long position, long maxReadAheadBytes) {
    this.chunk = chunk;
    SourceInputStream source = new SourceInputStream(file);
    source.setPosition(position);
    endPosition = getStartPosition(chunk) + chunk.getTotal_compressed_size();
    // The small chunks of a wide table are adjacent, so one request serves several.
    if (endPosition - position > MIN_PREFETCHED_CHUNK_BYTES) {
      file.declareSequentialRange(position, endPosition);
    }
    buffered =
        new PositionedStream(
            source,
            Math.clamp(Math.min(endPosition - position, maxReadAheadBytes), 1, MAX_BUFFER_BYTES));
    input = new DataInputStream(buffered);
  }

  static long getStartPosition(ColumnMetaData chunk) {
    // Some writers state the offset 0 for a chunk without a dictionary.
    long dictionaryOffset = chunk.getDictionary_page_offset();
    return Math.min(
        chunk.getData_page_offset(), dictionaryOffset > 0 ? dictionaryOffset : Long.MAX_VALUE);
  }

  /** Returns the file position of the next byte. */
  long getPosition() {
    return buffered.getPosition();
  }

  long getRetainedBytes() {
    return (long) buffered.getCapacity() + stored.length + decompressed.length;
  }

  /** No checksum covers a header, so it must agree with itself and with the chunk. */
  PageHeader readHeader() throws IOException {
    if (buffered.getPosition() >= endPosition) {
      throw new IOException(
          "the pages of column %s have fewer than %d values"
              .formatted(chunk.getPath_in_schema(), chunk.getNum_values()));
    }
    PageHeader header = Util.readPageHeader(input);
    if (header.isSetData_page_header() != (header.getType() == PageType.DATA_PAGE)
        || header.isSetData_page_header_v2() != (header.getType() == PageType.DATA_PAGE_V2)
        || header.isSetDictionary_page_header() != (header.getType() == PageType.DICTIONARY_PAGE)) {
      throw new IOException(
          "the header of a page of column %s does not match its type %s"
              .formatted(chunk.getPath_in_schema(), header.getType()));
    }
    return header;
  }

  /**
   * Returns the page after {@code header}, which is valid until the next call. Its array has eight
   * further bytes.
   */
  ByteBuffer readContent(PageHeader header) throws IOException {
    int storedSize =
        (int)
            Objects.checkIndex(
                header.getCompressed_page_size(), chunk.getTotal_compressed_size() + 1);
    stored = reserveBytes(stored, storedSize);
    input.readFully(stored, 0, storedSize);
    if (header.isSetCrc()) {
      CRC32 checksum = new CRC32();
      checksum.update(stored, 0, storedSize);
      if ((int) checksum.getValue() != header.getCrc()) {
        throw new IOException(
            "a page of column %s has a wrong checksum".formatted(chunk.getPath_in_schema()));
      }
    }
    var version2 = header.getData_page_header_v2();
    if (chunk.getCodec() == CompressionCodec.UNCOMPRESSED
        || (version2 != null && !version2.isIs_compressed())) {
      if (storedSize != header.getUncompressed_page_size()) {
        throw new IOException(
            "an uncompressed page has %d bytes, not %d"
                .formatted(storedSize, header.getUncompressed_page_size()));
      }
      return ByteBuffer.wrap(stored, 0, storedSize).order(ByteOrder.LITTLE_ENDIAN);
    }
    int size = header.getUncompressed_page_size();
    int levelBytes =
        version2 == null
            ? 0
            : version2.getRepetition_levels_byte_length()
                + version2.getDefinition_levels_byte_length();
    decompressed = reserveBytes(decompressed, size);
    System.arraycopy(stored, 0, decompressed, 0, levelBytes);
    PageCodecs.decompressPage(
        chunk.getCodec(),
        ByteBuffer.wrap(stored, levelBytes, storedSize - levelBytes),
        ByteBuffer.wrap(decompressed, levelBytes, size - levelBytes));
    return ByteBuffer.wrap(decompressed, 0, size).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static byte[] reserveBytes(byte[] buffer, int size) {
    return buffer.length - Long.BYTES >= size ? buffer : new byte[size + size / 16 + Long.BYTES];
  }
}
