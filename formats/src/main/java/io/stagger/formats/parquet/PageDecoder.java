package io.stagger.formats.parquet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the pages of one column chunk into batches. It copies plain numbers and dictionary
 * entries in bulk, and leaves every other encoding to parquet-java.
 */
final class PageDecoder {
  private final ColumnDescriptor descriptor;
  private final PageReader pages;
  private final PrimitiveTypeName type;

  /** The size of a number; 0 for another type. */
  private final int numberBytes;

  private long[] numberDictionary = {};
  private @Nullable Dictionary binaryDictionary;
  private HybridDecoder repetitionLevels = new HybridDecoder(ByteBuffer.allocate(0), 0);
  private HybridDecoder definitionLevels = repetitionLevels;
  private ObjIntConsumer<ValueBatch> values = (_, _) -> {};
  private int remainingCount;

  PageDecoder(ColumnDescriptor descriptor, PageReader pages) throws IOException {
    this.descriptor = descriptor;
    this.pages = pages;
    type = descriptor.getPrimitiveType().getPrimitiveTypeName();
    numberBytes =
        switch (type) {
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          default -> 0;
        };
    DictionaryPage page = pages.readDictionaryPage();
    if (page != null && numberBytes == 0) {
      binaryDictionary = page.getEncoding().initDictionary(descriptor, page);
    } else if (page != null) {
      ByteBuffer content = sliceRest(page.getBytes().toInputStream());
      numberDictionary = new long[content.remaining() / numberBytes];
      copyNumbers(content, numberDictionary, numberDictionary.length);
    }
  }

  /** Replaces the entries of {@code batch}. Its values are dense: a null takes no index. */
  void readBatch(ValueBatch batch) {
    try {
      for (DataPage page; remainingCount == 0 && (page = pages.readPage()) != null; ) {
        startPage(page);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int count = Math.min(remainingCount, ValueBatch.CAPACITY);
    remainingCount -= count;
    repetitionLevels.readValues(batch.repetitionLevels, count);
    definitionLevels.readValues(batch.definitionLevels, count);
    int maxLevel = descriptor.getMaxDefinitionLevel();
    int nullCount = 0;
    for (int index = 0; index < count; index++) {
      nullCount += (batch.definitionLevels[index] - maxLevel) >>> 31;
    }
    values.accept(batch, count - nullCount);
    batch.count = count;
  }

  private void startPage(DataPage page) throws IOException {
    int repetitionWidth = BytesUtils.getWidthFromMaxInt(descriptor.getMaxRepetitionLevel());
    int definitionWidth = BytesUtils.getWidthFromMaxInt(descriptor.getMaxDefinitionLevel());
    remainingCount = Objects.checkIndex(page.getValueCount(), Integer.MAX_VALUE);
    if (page instanceof DataPageV2 second) {
      repetitionLevels =
          new HybridDecoder(
              sliceRest(second.getRepetitionLevels().toInputStream()), repetitionWidth);
      definitionLevels =
          new HybridDecoder(
              sliceRest(second.getDefinitionLevels().toInputStream()), definitionWidth);
      values = openValues(second.getDataEncoding(), second.getData().toInputStream());
    } else {
      DataPageV1 first = (DataPageV1) page;
      ByteBufferInputStream input = first.getBytes().toInputStream();
      repetitionLevels = openLevels(first.getRlEncoding(), input, repetitionWidth);
      definitionLevels = openLevels(first.getDlEncoding(), input, definitionWidth);
      values = openValues(first.getValueEncoding(), input);
    }
  }

  private static HybridDecoder openLevels(
      Encoding encoding, ByteBufferInputStream input, int bitWidth) throws IOException {
    if (bitWidth > 0 && encoding != Encoding.RLE) {
      throw new IOException(
          "the encoding of the levels is %s, but must be RLE".formatted(encoding));
    }
    return new HybridDecoder(
        input.slice(bitWidth == 0 ? 0 : BytesUtils.readIntLittleEndian(input)), bitWidth);
  }

  private ObjIntConsumer<ValueBatch> openValues(Encoding encoding, ByteBufferInputStream input)
      throws IOException {
    if (encoding.usesDictionary()) {
      int bitWidth = input.available() == 0 ? 1 : input.read();
      HybridDecoder decoder = new HybridDecoder(sliceRest(input), bitWidth);
      int[] indexes = new int[ValueBatch.CAPACITY];
      return (batch, count) -> {
        decoder.readValues(indexes, count);
        lookUpValues(indexes, count, batch);
      };
    }
    if (encoding == Encoding.PLAIN && numberBytes > 0) {
      ByteBuffer content = sliceRest(input);
      return (batch, count) -> copyNumbers(content, batch.numbers, count);
    }
    ValuesReader reader = encoding.getValuesReader(descriptor, ValuesType.VALUES);
    reader.initFromPage(remainingCount, input);
    return (batch, count) -> readValues(reader, count, batch);
  }

  private void lookUpValues(int[] indexes, int count, ValueBatch batch) {
    for (int index = 0; index < count; index++) {
      if (binaryDictionary == null) {
        batch.numbers[index] = numberDictionary[indexes[index]];
      } else {
        batch.binaries[index] = binaryDictionary.decodeToBinary(indexes[index]);
      }
    }
  }

  private void copyNumbers(ByteBuffer content, long[] target, int count) {
    int position = content.position();
    if (numberBytes == Long.BYTES) {
      content.asLongBuffer().get(target, 0, count);
    } else {
      for (int index = 0; index < count; index++) {
        target[index] = content.getInt(position + index * Integer.BYTES);
      }
    }
    content.position(position + count * numberBytes);
  }

  private void readValues(ValuesReader reader, int count, ValueBatch batch) {
    for (int index = 0; index < count; index++) {
      switch (type) {
        case BOOLEAN -> batch.numbers[index] = reader.readBoolean() ? 1 : 0;
        case INT32 -> batch.numbers[index] = reader.readInteger();
        case INT64 -> batch.numbers[index] = reader.readLong();
        case FLOAT -> batch.numbers[index] = Float.floatToRawIntBits(reader.readFloat());
        case DOUBLE -> batch.numbers[index] = Double.doubleToRawLongBits(reader.readDouble());
        default -> batch.binaries[index] = reader.readBytes();
      }
    }
  }

  private static ByteBuffer sliceRest(ByteBufferInputStream input) throws IOException {
    return input.slice(input.available()).order(ByteOrder.LITTLE_ENDIAN);
  }
}
