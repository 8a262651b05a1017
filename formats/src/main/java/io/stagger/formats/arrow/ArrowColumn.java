package io.stagger.formats.arrow;

import io.stagger.formats.Column;
import io.stagger.formats.row.RowSource;
import io.stagger.formats.row.RowValues;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.DictionaryEncoding;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.FixedSizeList;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * The values of one field in one batch, in the types of a {@link RowSource}.
 *
 * @param floats the content of a float32 column without nulls, which a list copies in bulk
 */
record ArrowColumn(int length, Values values, @Nullable FloatBuffer floats) {
  private static final int VIEW_BYTES = 16;
  private static final int MAX_INLINE_BYTES = 12;

  /** Random access to the values. */
  @FunctionalInterface
  interface Values {
    @Nullable Object getValue(int index);
  }

  @Nullable Object getValue(int index) {
    return values.getValue(Objects.checkIndex(index, length));
  }

  /** Returns {@code OTHER} for a type that {@link #readColumn} cannot decode. */
  static Column.Kind classifyField(Field field) {
    return switch (field.typeType()) {
      case Type.Null -> Column.Kind.EMPTY;
      case Type.Int, Type.Bool -> Column.Kind.INTEGER;
      case Type.FloatingPoint -> Column.Kind.REAL;
      case Type.Utf8,
          Type.LargeUtf8,
          Type.Utf8View,
          Type.Binary,
          Type.LargeBinary,
          Type.BinaryView ->
          Column.Kind.TEXT;
      case Type.List, Type.LargeList, Type.FixedSizeList ->
          switch (classifyField(field.children(0))) {
            case INTEGER, REAL, EMPTY -> Column.Kind.VECTOR;
            case TEXT -> Column.Kind.TEXT_LIST;
            default -> Column.Kind.OTHER;
          };
      default -> Column.Kind.OTHER;
    };
  }

  /** Consumes {@code field} from {@code batch}. {@code dictionaries} has the values by id. */
  static ArrowColumn readColumn(
      Field field,
      ArrowBatch batch,
      Map<Long, List<@Nullable Object>> dictionaries,
      boolean isDictionary) {
    FieldNode node = batch.readNode();
    int length = Math.toIntExact(node.length());
    DictionaryEncoding encoding = isDictionary ? null : field.dictionary();
    if (encoding == null && field.typeType() == Type.Null) {
      return new ArrowColumn(length, _ -> null, null);
    }
    ByteBuffer validity = batch.readBuffer();
    FloatBuffer floats = null;
    Values values;
    if (encoding != null) {
      Values indexes = readIntegers(encoding.indexType(), batch.readBuffer());
      List<@Nullable Object> dictionary = dictionaries.getOrDefault(encoding.id(), List.of());
      values =
          index ->
              dictionary.get(
                  Math.toIntExact((Long) Objects.requireNonNull(indexes.getValue(index))));
    } else if (field.typeType() == Type.FloatingPoint) {
      ByteBuffer data = batch.readBuffer();
      short precision = ((FloatingPoint) field.type(new FloatingPoint())).precision();
      floats = precision == Precision.SINGLE ? data.asFloatBuffer() : null;
      values =
          switch (precision) {
            case Precision.HALF ->
                index -> Float.float16ToFloat(data.getShort(index * Short.BYTES));
            case Precision.SINGLE -> index -> data.getFloat(index * Float.BYTES);
            default -> index -> data.getDouble(index * Double.BYTES);
          };
    } else {
      values = readValues(field, batch, dictionaries);
    }
    return node.nullCount() == 0
        ? new ArrowColumn(length, values, floats)
        : new ArrowColumn(
            length, index -> getBit(validity, index) == 0 ? null : values.getValue(index), null);
  }

  private static Values readValues(
      Field field, ArrowBatch batch, Map<Long, List<@Nullable Object>> dictionaries) {
    byte type = field.typeType();
    if (type == Type.FixedSizeList) {
      int size = ((FixedSizeList) field.type(new FixedSizeList())).listSize();
      ArrowColumn elements = readColumn(field.children(0), batch, dictionaries, false);
      return index -> elements.copyList(Math.multiplyExact(index, size), size);
    }
    ByteBuffer data = batch.readBuffer();
    IntUnaryOperator offsets =
        type == Type.LargeList || type == Type.LargeUtf8 || type == Type.LargeBinary
            ? index -> Math.toIntExact(data.getLong(index * Long.BYTES))
            : index -> data.getInt(index * Integer.BYTES);
    return switch (type) {
      case Type.Int -> readIntegers((Int) field.type(new Int()), data);
      case Type.Bool -> index -> getBit(data, index);
      case Type.Utf8View, Type.BinaryView -> readViews(data, batch);
      case Type.List, Type.LargeList -> {
        ArrowColumn elements = readColumn(field.children(0), batch, dictionaries, false);
        yield index ->
            elements.copyList(
                offsets.applyAsInt(index),
                offsets.applyAsInt(index + 1) - offsets.applyAsInt(index));
      }
      default -> {
        ByteBuffer text = batch.readBuffer();
        yield index ->
            copyBytes(
                text,
                offsets.applyAsInt(index),
                offsets.applyAsInt(index + 1) - offsets.applyAsInt(index));
      }
    };
  }

  private static Values readIntegers(Int type, ByteBuffer data) {
    boolean isSigned = type.isSigned();
    long mask = isSigned ? -1 : -1L >>> (Long.SIZE - type.bitWidth());
    return switch (type.bitWidth()) {
      case Byte.SIZE -> index -> data.get(index) & mask;
      case Short.SIZE -> index -> data.getShort(index * Short.BYTES) & mask;
      case Integer.SIZE -> index -> data.getInt(index * Integer.BYTES) & mask;
      case Long.SIZE ->
          index -> RowValues.convertInteger(data.getLong(index * Long.BYTES), !isSigned);
      default ->
          throw new IllegalStateException("an integer has %d bits".formatted(type.bitWidth()));
    };
  }

  /** A view has a length, and then the bytes, or else a prefix, a buffer index and an offset. */
  private static Values readViews(ByteBuffer views, ArrowBatch batch) {
    List<ByteBuffer> buffers =
        Stream.generate(batch::readBuffer).limit(batch.readViewBufferCount()).toList();
    return index -> {
      int start = index * VIEW_BYTES;
      int byteCount = views.getInt(start);
      return byteCount <= MAX_INLINE_BYTES
          ? copyBytes(views, start + Integer.BYTES, byteCount)
          : copyBytes(
              buffers.get(views.getInt(start + 2 * Integer.BYTES)),
              views.getInt(start + 3 * Integer.BYTES),
              byteCount);
    };
  }

  private Object copyList(int start, int count) {
    Objects.checkFromIndexSize(
        start, count, floats == null ? length : Math.min(length, floats.limit()));
    if (floats == null) {
      return IntStream.range(start, start + count).mapToObj(values::getValue).toList();
    }
    float[] elements = new float[count];
    floats.get(start, elements);
    return elements;
  }

  private static byte[] copyBytes(ByteBuffer source, int start, int count) {
    Objects.checkFromIndexSize(start, count, source.limit());
    byte[] bytes = new byte[count];
    source.get(start, bytes);
    return bytes;
  }

  private static long getBit(ByteBuffer bitmap, int index) {
    return (bitmap.get(index / Byte.SIZE) >> (index % Byte.SIZE)) & 1;
  }
}
