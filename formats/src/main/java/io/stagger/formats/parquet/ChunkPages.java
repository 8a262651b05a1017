package io.stagger.formats.parquet;

import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.file.SourceInputStream;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of one column chunk on demand. The reader of parquet-java first loads a whole row
 * group, which can exceed a worker's heap and makes a sample of the first rows expensive.
 */
final class ChunkPages implements PageReader {
  /** Bounds the number of requests to an object store, since the columns are read in turns. */
  private static final int MAX_BUFFER_BYTES = 4 << 20;

  private final ColumnChunkMetaData chunk;
  private final InputStream input;
  private PageHeader header;
  private long remainingValueCount;

  ChunkPages(OpenSplit file, ColumnChunkMetaData chunk) throws IOException {
    this.chunk = chunk;
    SourceInputStream source = new SourceInputStream(file);
    source.setPosition(chunk.getStartingPos());
    input = new BufferedInputStream(source, Math.clamp(chunk.getTotalSize(), 1, MAX_BUFFER_BYTES));
    header = Util.readPageHeader(input);
    remainingValueCount = chunk.getValueCount();
  }

  @Override
  public long getTotalValueCount() {
    return chunk.getValueCount();
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    var dictionary = header.getDictionary_page_header();
    if (dictionary == null) {
      return null;
    }
    try {
      BytesInput content = decompressContent(readContent(), 0, chunk.getCodec());
      header = Util.readPageHeader(input);
      return new DictionaryPage(
          content, dictionary.getNum_values(), convertEncoding(dictionary.getEncoding()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable DataPage readPage() {
    if (remainingValueCount <= 0) {
      return null;
    }
    try {
      DataPage page = header.isSetData_page_header_v2() ? readVersion2Page() : readVersion1Page();
      remainingValueCount -= page.getValueCount();
      header = remainingValueCount > 0 ? Util.readPageHeader(input) : header;
      return page;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private DataPage readVersion1Page() throws IOException {
    var page = Objects.requireNonNull(header.getData_page_header(), "expected a data page");
    return new DataPageV1(
        decompressContent(readContent(), 0, chunk.getCodec()),
        page.getNum_values(),
        header.getUncompressed_page_size(),
        null,
        convertEncoding(page.getRepetition_level_encoding()),
        convertEncoding(page.getDefinition_level_encoding()),
        convertEncoding(page.getEncoding()));
  }

  private DataPage readVersion2Page() throws IOException {
    var page = header.getData_page_header_v2();
    byte[] content = readContent();
    int repetitionBytes = page.getRepetition_levels_byte_length();
    int definitionBytes = page.getDefinition_levels_byte_length();
    return DataPageV2.uncompressed(
        page.getNum_rows(),
        page.getNum_nulls(),
        page.getNum_values(),
        BytesInput.from(content, 0, repetitionBytes),
        BytesInput.from(content, repetitionBytes, definitionBytes),
        convertEncoding(page.getEncoding()),
        decompressContent(
            content,
            repetitionBytes + definitionBytes,
            page.isIs_compressed() ? chunk.getCodec() : CompressionCodecName.UNCOMPRESSED),
        null);
  }

  private byte[] readContent() throws IOException {
    byte[] content =
        new byte
            [(int) Objects.checkIndex(header.getCompressed_page_size(), chunk.getTotalSize() + 1)];
    new DataInputStream(input).readFully(content);
    if (header.isSetCrc()) {
      CRC32 checksum = new CRC32();
      checksum.update(content);
      if ((int) checksum.getValue() != header.getCrc()) {
        throw new IOException(
            "a page of column %s has a wrong checksum".formatted(chunk.getPath()));
      }
    }
    return content;
  }

  private BytesInput decompressContent(byte[] content, int start, CompressionCodecName codec)
      throws IOException {
    return codec == CompressionCodecName.UNCOMPRESSED
        ? BytesInput.from(content, start, content.length - start)
        : BytesInput.from(
            PageCodecs.decompressPage(
                codec, content, start, header.getUncompressed_page_size() - start));
  }

  private static Encoding convertEncoding(Enum<?> encoding) {
    return Encoding.valueOf(encoding.name());
  }
}
