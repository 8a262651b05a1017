package io.stagger.formats.parquet;

import io.stagger.formats.file.OpenSplit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;

/**
 * Decodes the pages of one column chunk into batches. It copies plain values and dictionary entries
 * in bulk, and leaves every other encoding to {@link LibraryDecoder}.
 */
@SuppressWarnings("ByteBufferBackingArray") // ChunkPages wraps each page in a buffer.
final class PageDecoder {
  /**
   * The position between two batches of a chunk.
   *
   * @param pagePosition the file position of the current page
   * @param dictionaryPosition that of the dictionary page before it, or -1
   * @param entryCount the entries of the chunk from the start of the current page on
   * @param batchCount the consumed batches of the current page
   */
  record Cursor(long pagePosition, long dictionaryPosition, long entryCount, int batchCount) {
    static Cursor createAtStart(ColumnMetaData chunk) {
      return new Cursor(ChunkPages.getStartPosition(chunk), -1, chunk.getNum_values(), 0);
    }
  }

  private final LongFunction<ChunkPages> pageOpener;
  private final ParquetLeaf leaf;
  private final ChunkPages pages;
  private final boolean hasOnlyDictionaryPages;
  private final int[] indexes = new int[ValueBatch.CAPACITY];
  private long[] dictionary = {};
  private byte[] dictionaryBytes = {};
  private HybridDecoder repetitionLevels = new HybridDecoder(ByteBuffer.allocate(0), 0, 0);
  private HybridDecoder definitionLevels = repetitionLevels;
  private ObjIntConsumer<ValueBatch> values = this::lookUpValues;
  private long remainingChunkCount;
  private int remainingPageCount;
  private long pagePosition;
  private int pageEntryCount;
  private long dictionaryPosition;
  private boolean isDictionaryLoaded;

  /** The batches of the first page that an earlier decoder has returned. */
  private int skippedBatchCount;

  /** Whether the page's header states where its values start, so that no checksum covers it. */
  private boolean hasLevelLengths;

  PageDecoder(
      OpenSplit file,
      ParquetLeaf leaf,
      ColumnMetaData chunk,
      Cursor cursor,
      long maxReadAheadBytes) {
    if (chunk.getType() != leaf.getType()) {
      throw new IllegalStateException(
          "column %s has type %s, but %s in the schema"
              .formatted(chunk.getPath_in_schema(), chunk.getType(), leaf.getType()));
    }
    this.leaf = leaf;
    pageOpener = position -> new ChunkPages(file, chunk, position, maxReadAheadBytes);
    pages = pageOpener.apply(cursor.pagePosition());
    dictionaryPosition = cursor.dictionaryPosition();
    remainingChunkCount = cursor.entryCount();
    skippedBatchCount = cursor.batchCount();
    hasOnlyDictionaryPages =
        chunk.isSetEncoding_stats()
            && chunk.getEncoding_stats().stream()
                .filter(count -> count.getPage_type() != PageType.DICTIONARY_PAGE)
                .map(count -> isDictionaryEncoding(count.getEncoding()))
                .reduce(Boolean::logicalAnd)
                .orElse(false);
  }

  /** Returns the position after the last batch. Call it after {@link #readBatch}. */
  Cursor getCursor() {
    return new Cursor(
        pagePosition,
        dictionaryPosition,
        remainingChunkCount + pageEntryCount,
        Math.ceilDiv(pageEntryCount - remainingPageCount, ValueBatch.CAPACITY));
  }

  long getRetainedBytes() {
    return pages.getRetainedBytes()
        + (long) dictionary.length * Long.BYTES
        + dictionaryBytes.length;
  }

  /** Replaces the entries of {@code batch}. */
  void readBatch(ValueBatch batch) {
    for (; skippedBatchCount > 0; skippedBatchCount--) {
      decodeBatch(batch);
    }
    decodeBatch(batch);
  }

  private void decodeBatch(ValueBatch batch) {
    try {
      if (remainingPageCount == 0
          && hasLevelLengths
          && (repetitionLevels.hasUnreadRuns() || definitionLevels.hasUnreadRuns())) {
        throw new IOException("the levels of a page are shorter than its header states");
      }
      while (remainingPageCount == 0 && remainingChunkCount > 0) {
        readPage();
        if (remainingPageCount < 0 || remainingPageCount > remainingChunkCount) {
          throw new IOException(
              "a page has %d values, but its column has %d left"
                  .formatted(remainingPageCount, remainingChunkCount));
        }
        remainingChunkCount -= remainingPageCount;
        pageEntryCount = remainingPageCount;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int count = Math.min(remainingPageCount, ValueBatch.CAPACITY);
    remainingPageCount -= count;
    repetitionLevels.readValues(batch.repetitionLevels, count);
    definitionLevels.readValues(batch.definitionLevels, count);
    batch.count = count;
    batch.nullCount = countBelow(batch.definitionLevels, count, leaf.maxDefinitionLevel());
    values.accept(batch, count - batch.nullCount);
  }

  private static int countBelow(int[] levels, int count, int maxLevel) {
    int nullCount = 0;
    for (int index = 0; index < count; index++) {
      nullCount += (levels[index] - maxLevel) >>> 31;
    }
    return nullCount;
  }

  private void readPage() throws IOException {
    pagePosition = pages.getPosition();
    PageHeader header = pages.readHeader();
    ByteBuffer content = pages.readContent(header);
    hasLevelLengths = header.isSetData_page_header_v2();
    if (header.isSetDictionary_page_header()) {
      dictionaryPosition = pagePosition;
      loadDictionary(header, content);
    } else if (header.isSetData_page_header_v2()) {
      var page = header.getData_page_header_v2();
      remainingPageCount = page.getNum_values();
      repetitionLevels =
          openLevels(content, page.getRepetition_levels_byte_length(), leaf.maxRepetitionLevel());
      definitionLevels =
          openLevels(content, page.getDefinition_levels_byte_length(), leaf.maxDefinitionLevel());
      values = openValues(page.getEncoding(), content);
    } else if (header.isSetData_page_header()) {
      var page = header.getData_page_header();
      remainingPageCount = page.getNum_values();
      repetitionLevels =
          openPrefixedLevels(
              content, page.getRepetition_level_encoding(), leaf.maxRepetitionLevel());
      definitionLevels =
          openPrefixedLevels(
              content, page.getDefinition_level_encoding(), leaf.maxDefinitionLevel());
      if (leaf.maxDefinitionLevel() == 0 && startsWithLevels(content)) {
        throw new IOException("a page of a required column has definition levels");
      }
      values = openValues(page.getEncoding(), content);
    }
  }

  private void loadDictionary(PageHeader header, ByteBuffer content) {
    dictionary =
        new long
            [Objects.checkIndex(
                header.getDictionary_page_header().getNum_values(), content.limit() + 1)];
    dictionaryBytes = Arrays.copyOf(content.array(), leaf.isBinary() ? content.limit() : 0);
    readPlainValues(content, dictionary, dictionary.length);
    isDictionaryLoaded = true;
  }

  /** Returns whether the page starts with the levels of an optional column that has no nulls. */
  private boolean startsWithLevels(ByteBuffer content) {
    ByteBuffer levels = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN).putInt(0);
    int runHeader = remainingPageCount << 1;
    for (; runHeader >= 0x80; runHeader >>>= 7) {
      levels.put((byte) (runHeader | 0x80));
    }
    levels.put((byte) runHeader).put((byte) 1);
    levels.putInt(0, levels.position() - Integer.BYTES).flip();
    // Plain numbers may start with the same bytes, but have a size that those would change.
    return content.remaining() > levels.limit()
        && content.remaining() != (long) remainingPageCount * Integer.BYTES
        && content.remaining() != (long) remainingPageCount * Long.BYTES
        && content.slice(content.position(), levels.limit()).equals(levels);
  }

  private static HybridDecoder openPrefixedLevels(
      ByteBuffer content, Encoding encoding, int maxLevel) throws IOException {
    if (maxLevel > 0 && encoding != Encoding.RLE) {
      throw new IOException(
          "the encoding of the levels is %s, but must be RLE".formatted(encoding));
    }
    return openLevels(content, maxLevel == 0 ? 0 : content.getInt(), maxLevel);
  }

  private static HybridDecoder openLevels(ByteBuffer content, int byteCount, int maxLevel) {
    return new HybridDecoder(
        content, byteCount, Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel));
  }

  private ObjIntConsumer<ValueBatch> openValues(Encoding encoding, ByteBuffer content)
      throws IOException {
    if (isDictionaryEncoding(encoding)) {
      if (!isDictionaryLoaded && dictionaryPosition >= 0) {
        ChunkPages dictionaryPages = pageOpener.apply(dictionaryPosition);
        PageHeader header = dictionaryPages.readHeader();
        loadDictionary(header, dictionaryPages.readContent(header));
      }
      int bitWidth = content.hasRemaining() ? content.get() : 1;
      HybridDecoder decoder = new HybridDecoder(content, content.remaining(), bitWidth);
      return (batch, count) -> {
        decoder.readValues(indexes, count);
        lookUpValues(batch, count);
      };
    }
    if (hasOnlyDictionaryPages) {
      throw new IOException(
          "a page has the encoding %s, but its column uses only a dictionary".formatted(encoding));
    }
    if (encoding != Encoding.PLAIN || leaf.getType() == Type.BOOLEAN) {
      return new LibraryDecoder(leaf, encoding.name(), content, remainingPageCount)::readValues;
    }
    return (batch, count) -> {
      readPlainValues(content, batch.numbers, count);
      batch.bytes = content.array();
    };
  }

  private static boolean isDictionaryEncoding(Encoding encoding) {
    return encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
  }

  private void lookUpValues(ValueBatch batch, int count) {
    for (int index = 0; index < count; index++) {
      batch.numbers[index] = dictionary[indexes[index]];
    }
    batch.bytes = dictionaryBytes;
  }

  private void readPlainValues(ByteBuffer content, long[] target, int count) {
    int position = content.position();
    switch (leaf.getType()) {
      case INT64, DOUBLE -> {
        content.asLongBuffer().get(target, 0, count);
        position += count * Long.BYTES;
      }
      case INT32, FLOAT -> {
        int[] numbers = count <= indexes.length ? indexes : new int[count];
        content.asIntBuffer().get(numbers, 0, count);
        for (int index = 0; index < count; index++) {
          target[index] = numbers[index];
        }
        position += count * Integer.BYTES;
      }
      case FIXED_LEN_BYTE_ARRAY -> {
        int length = leaf.element().getType_length();
        Objects.checkFromIndexSize(position, (long) count * length, content.limit());
        for (int index = 0; index < count; index++) {
          target[index] = ValueBatch.packRange(position + index * length, length);
        }
        position += count * length;
      }
      default -> {
        int prefixBytes = leaf.getType() == Type.BYTE_ARRAY ? Integer.BYTES : 0;
        for (int index = 0; index < count; index++) {
          int length =
              prefixBytes == 0 ? leaf.element().getType_length() : content.getInt(position);
          target[index] =
              ValueBatch.packRange(
                  Objects.checkFromIndexSize(position + prefixBytes, length, content.limit()),
                  length);
          position += prefixBytes + length;
        }
      }
    }
    content.position(position);
  }
}
