package io.stagger.formats.arrow;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.Column;
import io.stagger.formats.arrow.ArrowBuffer.WindowSize;
import io.stagger.formats.row.RowSource;
import io.stagger.formats.row.RowValues;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.DictionaryEncoding;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.FixedSizeBinary;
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
record ArrowColumn(int length, Values values, @Nullable ArrowBuffer floats) {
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
          Type.FixedSizeBinary,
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

  static boolean isBinary(Field field) {
    return switch (getElementField(field).typeType()) {
      case Type.Binary, Type.LargeBinary, Type.BinaryView, Type.FixedSizeBinary -> true;
      default -> false;
    };
  }

  static boolean isFloat16(Field field) {
    Field element = getElementField(field);
    return element.typeType() == Type.FloatingPoint
        && ((FloatingPoint) element.type(new FloatingPoint())).precision() == Precision.HALF;
  }

  /** Returns the field of the elements of a list, or else {@code field}. */
  static Field getElementField(Field field) {
    return field.childrenLength() == 0 ? field : field.children(0);
  }

  /** Consumes {@code field} from {@code batch}. {@code dictionaries} has the values by id. */
  static ArrowColumn readColumn(
      Field field,
      ArrowBatch batch,
      Map<Long, ArrowDictionary> dictionaries,
      boolean isDictionary) {
    FieldNode node = batch.readNode();
    int length = Math.toIntExact(node.length());
    DictionaryEncoding encoding = isDictionary ? null : field.dictionary();
    if (encoding == null && field.typeType() == Type.Null) {
      return new ArrowColumn(length, _ -> null, null);
    }
    ArrowBuffer validity = batch.readBuffer();
    ArrowBuffer floats = null;
    Values values;
    if (encoding != null) {
      Values indexes = readIntegers(encoding.indexType(), batch.readBuffer());
      ArrowDictionary dictionary = dictionaries.getOrDefault(encoding.id(), new ArrowDictionary());
      values = index -> dictionary.getValue((Long) Objects.requireNonNull(indexes.getValue(index)));
    } else if (field.typeType() == Type.FloatingPoint) {
      ArrowBuffer data = batch.readBuffer();
      short precision = ((FloatingPoint) field.type(new FloatingPoint())).precision();
      floats = precision == Precision.SINGLE ? data : null;
      values =
          switch (precision) {
            case Precision.HALF -> index -> Float.float16ToFloat(data.getShort(index));
            case Precision.SINGLE -> index -> Float.intBitsToFloat(data.getInt(index));
            default -> index -> Double.longBitsToDouble(data.getLong(index));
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
      Field field, ArrowBatch batch, Map<Long, ArrowDictionary> dictionaries) {
    byte type = field.typeType();
    if (type == Type.FixedSizeList) {
      int size = ((FixedSizeList) field.type(new FixedSizeList())).listSize();
      ArrowColumn elements = readColumn(field.children(0), batch, dictionaries, false);
      return index -> elements.copyList(Math.multiplyExact(index, size), size);
    }
    ArrowBuffer data = batch.readBuffer();
    IntUnaryOperator offsets =
        type == Type.LargeList || type == Type.LargeUtf8 || type == Type.LargeBinary
            ? index -> Math.toIntExact(data.getLong(index))
            : index -> data.getInt(index);
    return switch (type) {
      case Type.Int -> readIntegers((Int) field.type(new Int()), data);
      case Type.Bool -> index -> getBit(data, index);
      case Type.FixedSizeBinary -> readFixedSizeValues(field, data);
      case Type.Utf8View, Type.BinaryView -> readViews(data, batch);
      case Type.List, Type.LargeList -> {
        ArrowColumn elements = readColumn(field.children(0), batch, dictionaries, false);
        yield index ->
            elements.copyList(
                offsets.applyAsInt(index),
                offsets.applyAsInt(index + 1) - offsets.applyAsInt(index));
      }
      default -> {
        ArrowBuffer text = batch.readBuffer();
        yield index -> {
          int start = offsets.applyAsInt(index);
          return text.copyBytes(start, offsets.applyAsInt(index + 1) - start);
        };
      }
    };
  }

  private static Values readIntegers(Int type, ArrowBuffer data) {
    boolean isSigned = type.isSigned();
    long mask = isSigned ? -1 : -1L >>> (Long.SIZE - type.bitWidth());
    return switch (type.bitWidth()) {
      case Byte.SIZE -> index -> data.getByte(index) & mask;
      case Short.SIZE -> index -> data.getShort(index) & mask;
      case Integer.SIZE -> index -> data.getInt(index) & mask;
      case Long.SIZE -> index -> RowValues.convertInteger(data.getLong(index), !isSigned);
      default ->
          throw new IllegalStateException("an integer has %d bits".formatted(type.bitWidth()));
    };
  }

  /** A view has a length, and then the bytes, or else a prefix, a buffer index and an offset. */
  private static Values readViews(ArrowBuffer views, ArrowBatch batch) {
    List<ArrowBuffer> buffers =
        Stream.generate(() -> batch.readBuffer(WindowSize.WHOLE))
            .limit(batch.readViewBufferCount())
            .toList();
    return index -> {
      ByteBuffer view =
          ByteBuffer.wrap(views.copyBytes((long) index * VIEW_BYTES, VIEW_BYTES))
              .order(LITTLE_ENDIAN);
      int byteCount = view.getInt(0);
      return byteCount <= MAX_INLINE_BYTES
          ? Arrays.copyOfRange(view.array(), Integer.BYTES, Integer.BYTES + byteCount)
          : buffers
              .get(view.getInt(2 * Integer.BYTES))
              .copyBytes(view.getInt(3 * Integer.BYTES), byteCount);
    };
  }

  /** A UUID becomes text, as in Parquet. */
  private static Values readFixedSizeValues(Field field, ArrowBuffer data) {
    int width = ((FixedSizeBinary) field.type(new FixedSizeBinary())).byteWidth();
    boolean isUuid =
        IntStream.range(0, field.customMetadataLength())
            .anyMatch(entry -> "arrow.uuid".equals(field.customMetadata(entry).value()));
    return index -> {
      ByteBuffer value = ByteBuffer.wrap(data.copyBytes((long) index * width, width));
      return isUuid
          ? new UUID(value.getLong(), value.getLong()).toString().getBytes(UTF_8)
          : value.array();
    };
  }

  private Object copyList(int start, int count) {
    Objects.checkFromIndexSize(start, count, length);
    return floats == null
        ? IntStream.range(start, start + count).mapToObj(values::getValue).toList()
        : floats.copyFloats(start, count);
  }

  private static long getBit(ArrowBuffer bitmap, int index) {
    return (bitmap.getByte(index / Byte.SIZE) >> (index % Byte.SIZE)) & 1;
  }
}
