package io.stagger.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.BadRowException;
import io.stagger.formats.Column;
import io.stagger.formats.IdSigns;
import io.stagger.formats.IdSink;
import io.stagger.formats.IdType;
import io.stagger.formats.file.FileSplit;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/** A cursor over the values of one primitive column, or over the elements of a list column. */
final class ParquetColumn {
  private final String name;
  private final ColumnDescriptor descriptor;
  private final PrimitiveTypeName physicalType;
  private final @Nullable LogicalTypeAnnotation logicalType;
  private final Column.Kind kind;
  private final boolean isUnsigned;
  private final int maxDefinitionLevel;
  private final ValueBatch batch = new ValueBatch();
  private Consumer<ValueBatch> batchReader = _ -> {};
  private int entryIndex;
  private int valueIndex;

  ParquetColumn(String name, ColumnDescriptor descriptor) {
    this.name = name;
    this.descriptor = descriptor;
    physicalType = descriptor.getPrimitiveType().getPrimitiveTypeName();
    logicalType = descriptor.getPrimitiveType().getLogicalTypeAnnotation();
    kind = classifyType(descriptor.getPrimitiveType());
    isUnsigned = logicalType instanceof IntLogicalTypeAnnotation type && !type.isSigned();
    maxDefinitionLevel = descriptor.getMaxDefinitionLevel();
  }

  static Column.Kind classifyType(PrimitiveType type) {
    return switch (type.getLogicalTypeAnnotation()) {
      case IntLogicalTypeAnnotation _ -> Column.Kind.INTEGER;
      case DecimalLogicalTypeAnnotation decimal ->
          decimal.getScale() == 0 ? Column.Kind.INTEGER : Column.Kind.REAL;
      case LogicalTypeAnnotation.Float16LogicalTypeAnnotation _ -> Column.Kind.REAL;
      case LogicalTypeAnnotation.StringLogicalTypeAnnotation _,
          LogicalTypeAnnotation.EnumLogicalTypeAnnotation _,
          LogicalTypeAnnotation.UUIDLogicalTypeAnnotation _ ->
          Column.Kind.TEXT;
      case null ->
          switch (type.getPrimitiveTypeName()) {
            case BOOLEAN, INT32, INT64 -> Column.Kind.INTEGER;
            case FLOAT, DOUBLE -> Column.Kind.REAL;
            case BINARY -> Column.Kind.TEXT;
            default -> Column.Kind.OTHER;
          };
      default -> Column.Kind.OTHER;
    };
  }

  ColumnDescriptor getDescriptor() {
    return descriptor;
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
  int readFloats(float[] target, int offset, int maxCount) {
    int count = 0;
    do {
      target[offset + Math.min(count++, maxCount - 1)] = (float) getDouble();
    } while (consumeValue());
    return count;
  }

  private long getLong() {
    long bits = batch.numbers[valueIndex];
    return isUnsigned && physicalType == PrimitiveTypeName.INT32 ? bits & 0xFFFFFFFFL : bits;
  }

  /** Returns the current value, or NaN for a null. */
  double getDouble() {
    if (isNull()) {
      return Double.NaN;
    }
    if (logicalType instanceof DecimalLogicalTypeAnnotation decimal) {
      return getDecimal(decimal).doubleValue();
    }
    return switch (physicalType) {
      case FLOAT -> Float.intBitsToFloat((int) batch.numbers[valueIndex]);
      case DOUBLE -> Double.longBitsToDouble(batch.numbers[valueIndex]);
      case FIXED_LEN_BYTE_ARRAY ->
          Float.float16ToFloat(batch.binaries[valueIndex].get2BytesLittleEndian());
      default -> (double) getLong() + (isUnsigned && getLong() < 0 ? 0x1p64 : 0);
    };
  }

  private BigDecimal getDecimal(DecimalLogicalTypeAnnotation type) {
    return physicalType.javaType.isPrimitive()
        ? BigDecimal.valueOf(getLong(), type.getScale())
        : new BigDecimal(
            new BigInteger(batch.binaries[valueIndex].getBytesUnsafe()), type.getScale());
  }

  /** Passes the current value to {@code sink} as an id. */
  void readId(IdType idType, int idIndex, IdSink sink) {
    if (isNull()) {
      throw createValueError("null", "present");
    }
    if (idType == IdType.STRING) {
      byte[] id = formatId();
      if (id.length == 0 || id.length > FileSplit.MAX_ROW_BYTES) {
        throw createValueError(id.length + " bytes long", "1 byte to 1 MiB long");
      }
      sink.appendTextId(id, 0, id.length);
    } else if (kind == Column.Kind.INTEGER
        && !(logicalType instanceof DecimalLogicalTypeAnnotation)) {
      long id = getLong();
      sink.setId(idIndex, id, IdSigns.of(id, isUnsigned));
    } else {
      BigInteger id = getInteger();
      if (id.bitLength() > (id.signum() < 0 ? Long.SIZE - 1 : Long.SIZE)) {
        throw createValueError(id, "an integer of 64 bits (pass --ids string for other ids)");
      }
      sink.setId(idIndex, id.longValue(), IdSigns.of(id.longValue(), id.signum() > 0));
    }
  }

  private byte[] formatId() {
    if (logicalType instanceof LogicalTypeAnnotation.UUIDLogicalTypeAnnotation) {
      return descriptor
          .getPrimitiveType()
          .stringifier()
          .stringify(batch.binaries[valueIndex])
          .getBytes(UTF_8);
    }
    return kind == Column.Kind.TEXT
        ? batch.binaries[valueIndex].getBytesUnsafe()
        : getInteger().toString().getBytes(UTF_8);
  }

  /** A floating-point number counts only if it is too small to be a rounded id. */
  private BigInteger getInteger() {
    if (logicalType instanceof DecimalLogicalTypeAnnotation decimal
        && getDecimal(decimal).stripTrailingZeros().scale() <= 0) {
      return getDecimal(decimal).toBigInteger();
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
