package io.stagger.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.BadRowException;
import io.stagger.formats.Column;
import io.stagger.formats.IdSigns;
import io.stagger.formats.IdSink;
import io.stagger.formats.point.RoundingCheck;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** A cursor over the values of one primitive column, or over the elements of a list column. */
final class ParquetColumn {
  private final String name;
  private final ParquetLeaf leaf;
  private final Type physicalType;
  private final boolean isDecimal;
  private final boolean isUuid;
  private final boolean isFloat16;
  private final Column.Kind kind;
  private final boolean isUnsigned;
  private final int maxDefinitionLevel;
  private final ValueBatch batch = new ValueBatch();
  private Consumer<ValueBatch> batchReader = _ -> {};
  private int entryIndex;
  private int valueIndex;
  private float distortedValue;

  ParquetColumn(String name, ParquetLeaf leaf) {
    this.name = name;
    this.leaf = leaf;
    physicalType = leaf.getType();
    isDecimal = leaf.getTypeName().equals("DECIMAL");
    isUuid = leaf.getTypeName().equals("UUID");
    isFloat16 =
        leaf.getTypeName().equals("FLOAT16")
            && physicalType == Type.FIXED_LEN_BYTE_ARRAY
            && leaf.element().getType_length() == Short.BYTES;
    kind = leaf.getKind();
    isUnsigned = leaf.isUnsigned();
    maxDefinitionLevel = leaf.maxDefinitionLevel();
  }

  ParquetLeaf getLeaf() {
    return leaf;
  }

  void startRowGroup(Consumer<ValueBatch> reader) {
    batchReader = reader;
    readBatch();
  }

  private void readBatch() {
    batchReader.accept(batch);
    entryIndex = 0;
    valueIndex = 0;
  }

  /** Returns whether the current value is null, or stands for a list that is null or empty. */
  boolean isNull() {
    return batch.definitionLevels[Objects.checkIndex(entryIndex, batch.count)] < maxDefinitionLevel;
  }

  /** Returns whether the current value stands for a list that is null or empty. */
  boolean isEmptyList() {
    int nullElementLevels =
        leaf.element().getRepetition_type() == FieldRepetitionType.OPTIONAL ? 1 : 0;
    return isNull()
        && batch.repetitionLevels[entryIndex] == 0
        && batch.definitionLevels[entryIndex] < maxDefinitionLevel - nullElementLevels;
  }

  /** Returns whether the row group has a further stored value. */
  boolean hasUnreadValues() {
    return leaf.chunkIndex() >= 0 && entryIndex < batch.count;
  }

  /** Moves to the next value, and returns whether it is in the same row. */
  boolean consumeValue() {
    valueIndex += isNull() ? 0 : 1;
    return skipEntries(1);
  }

  private boolean skipEntries(int count) {
    entryIndex += count;
    if (entryIndex == batch.count) {
      readBatch();
    }
    return batch.count > 0 && batch.repetitionLevels[entryIndex] > 0;
  }

  /**
   * Consumes the values of a row, and returns their number. Stores up to {@code maxCount} of them,
   * with NaN for a null.
   */
  int readFloats(float[] target, int offset, int maxCount, RoundingCheck rounding) {
    int count = 0;
    int length;
    do {
      length = Math.min(maxCount - count, countDecodedRowValues());
      if (length > 0) {
        copyFloats(target, offset + count, length, rounding);
        valueIndex += length;
      } else {
        length = 1;
        double value = getDouble();
        target[offset + Math.min(count, maxCount - 1)] = (float) value;
        checkRounding(value, rounding);
        valueIndex += isNull() ? 0 : 1;
      }
      count += length;
    } while (skipEntries(length));
    return count;
  }

  /** Records whether float32 distorts {@code value}, which is from this column. */
  void checkRounding(double value, RoundingCheck rounding) {
    if (kind == Column.Kind.INTEGER
        ? rounding.isDistorted(value, true)
        : rounding.isDistortedFloat64(value)) {
      distortedValue = (float) value;
    }
  }

  /** Returns an error message if float32 has distorted a value since the last call. */
  @Nullable String takeDistortion() {
    float value = distortedValue;
    distortedValue = 0;
    return value == 0 ? null : RoundingCheck.describeDistortion("'" + name + "'", value);
  }

  /**
   * Returns how many floating-point values of the current row are decoded, or 0 if one may be null.
   */
  private int countDecodedRowValues() {
    if (batch.nullCount > 0
        || batch.count == 0
        || (physicalType != Type.FLOAT && physicalType != Type.DOUBLE && !isFloat16)) {
      return 0;
    }
    int end = entryIndex + 1;
    while (end < batch.count && batch.repetitionLevels[end] > 0) {
      end++;
    }
    return end - entryIndex;
  }

  private void copyFloats(float[] target, int offset, int count, RoundingCheck rounding) {
    if (isFloat16) {
      for (int index = 0; index < count; index++) {
        target[offset + index] = Float.float16ToFloat(batch.getShort(valueIndex + index));
      }
      return;
    }
    boolean isDouble = physicalType == Type.DOUBLE;
    for (int index = 0; index < count; index++) {
      long bits = batch.numbers[valueIndex + index];
      target[offset + index] =
          isDouble ? (float) Double.longBitsToDouble(bits) : Float.intBitsToFloat((int) bits);
      if (isDouble && rounding.isDistortedFloat64(Double.longBitsToDouble(bits))) {
        distortedValue = target[offset + index];
      }
    }
  }

  /** Returns how many values {@link #copyIds} can take; 0 unless they are all plain integers. */
  int countDecodedIds() {
    return kind == Column.Kind.INTEGER && !isDecimal && batch.nullCount == 0
        ? batch.count - entryIndex
        : 0;
  }

  /** Consumes {@code count} integer ids, and returns their signs. */
  IdSigns copyIds(long[] target, int offset, int count) {
    long mask = isUnsigned && physicalType == Type.INT32 ? 0xFFFFFFFFL : -1;
    long union = 0;
    for (int index = 0; index < count; index++) {
      long id = batch.numbers[valueIndex + index] & mask;
      target[offset + index] = id;
      union |= id;
    }
    valueIndex += count;
    skipEntries(count);
    return IdSigns.of(union, isUnsigned);
  }

  private long getLong() {
    long bits = batch.numbers[valueIndex];
    return isUnsigned && physicalType == Type.INT32 ? bits & 0xFFFFFFFFL : bits;
  }

  /** Returns the current value, or NaN for a null. */
  double getDouble() {
    if (isNull()) {
      return Double.NaN;
    }
    if (isDecimal) {
      return getDecimal().doubleValue();
    }
    return switch (physicalType) {
      case FLOAT -> Float.intBitsToFloat((int) batch.numbers[valueIndex]);
      case DOUBLE -> Double.longBitsToDouble(batch.numbers[valueIndex]);
      case FIXED_LEN_BYTE_ARRAY ->
          Float.float16ToFloat(
              batch.wrapValue(valueIndex).order(ByteOrder.LITTLE_ENDIAN).getShort());
      default -> (double) getLong() + (isUnsigned && getLong() < 0 ? 0x1p64 : 0);
    };
  }

  private BigDecimal getDecimal() {
    return leaf.isBinary()
        ? new BigDecimal(
            new BigInteger(batch.bytes, batch.getStart(valueIndex), batch.getLength(valueIndex)),
            leaf.getScale())
        : BigDecimal.valueOf(getLong(), leaf.getScale());
  }

  /** Passes the current value, which is a number, to {@code sink} as an id. */
  void readIntegerId(int idIndex, IdSink sink) {
    if (kind == Column.Kind.INTEGER && !isDecimal) {
      long id = getLong();
      sink.setId(idIndex, id, IdSigns.of(id, isUnsigned));
    } else {
      BigInteger id = getInteger();
      if (!fitsIn64Bits(id)) {
        throw createValueError(id, "an integer of 64 bits (pass --ids string for other ids)");
      }
      sink.setId(idIndex, id.longValue(), IdSigns.of(id.longValue(), id.signum() > 0));
    }
  }

  private static boolean fitsIn64Bits(BigInteger id) {
    return id.bitLength() <= (id.signum() < 0 ? Long.SIZE - 1 : Long.SIZE);
  }

  /** Returns the text of the current value, which is not null, in a heap buffer. */
  ByteBuffer formatId() {
    if (kind != Column.Kind.TEXT) {
      return UTF_8.encode(getInteger().toString());
    }
    ByteBuffer bytes = batch.wrapValue(valueIndex);
    return isUuid ? UTF_8.encode(new UUID(bytes.getLong(), bytes.getLong()).toString()) : bytes;
  }

  /** A floating-point number counts only if it is too small to be a rounded id. */
  private BigInteger getInteger() {
    if (isDecimal && getDecimal().stripTrailingZeros().scale() <= 0) {
      return getDecimal().toBigInteger();
    }
    if (kind == Column.Kind.INTEGER) {
      return isUnsigned
          ? new BigInteger(Long.toUnsignedString(getLong()))
          : BigInteger.valueOf(getLong());
    }
    double value = getDouble();
    int precision =
        switch (physicalType) {
          case DOUBLE -> Double.PRECISION;
          case FLOAT -> Float.PRECISION;
          default -> 0;
        };
    if (value != Math.rint(value) || Math.getExponent(value) >= precision) {
      throw createValueError(value, "an integer that its type cannot have rounded");
    }
    return BigInteger.valueOf((long) value);
  }

  /** Returns the exception for a value of the current row that is not {@code expected}. */
  BadRowException createValueError(Object value, String expected) {
    return new BadRowException(
        "column '%s' is %s, but must be %s".formatted(name, value, expected));
  }
}
