package io.stagger.formats.parquet;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/** A cursor over the values of one primitive column, or over the elements of a list column. */
final class ParquetColumn {
  /** What a column's values can be read as. */
  enum Kind {
    INTEGER,
    REAL,
    TEXT,
    OTHER
  }

  private final ColumnDescriptor descriptor;
  private final PrimitiveType.PrimitiveTypeName physicalType;
  private final @Nullable LogicalTypeAnnotation logicalType;
  private final Kind kind;
  private @Nullable ColumnReader reader;

  ParquetColumn(ColumnDescriptor descriptor) {
    this.descriptor = descriptor;
    physicalType = descriptor.getPrimitiveType().getPrimitiveTypeName();
    logicalType = descriptor.getPrimitiveType().getLogicalTypeAnnotation();
    kind =
        switch (logicalType) {
          case IntLogicalTypeAnnotation _ -> Kind.INTEGER;
          case DecimalLogicalTypeAnnotation _,
              LogicalTypeAnnotation.Float16LogicalTypeAnnotation _ ->
              Kind.REAL;
          case LogicalTypeAnnotation.StringLogicalTypeAnnotation _,
              LogicalTypeAnnotation.EnumLogicalTypeAnnotation _ ->
              Kind.TEXT;
          case null ->
              switch (physicalType) {
                case INT32, INT64 -> Kind.INTEGER;
                case FLOAT, DOUBLE -> Kind.REAL;
                case BINARY -> Kind.TEXT;
                default -> Kind.OTHER;
              };
          default -> Kind.OTHER;
        };
  }

  ColumnDescriptor getDescriptor() {
    return descriptor;
  }

  void startRowGroup(PageReadStore pages) {
    reader =
        new ColumnReaderImpl(
            descriptor, pages.getPageReader(descriptor), new PrimitiveConverter() {}, null);
  }

  String getName() {
    return descriptor.getPath()[0];
  }

  String describeType() {
    return (isList() ? "list of " : "") + Objects.requireNonNullElse(logicalType, physicalType);
  }

  Kind getKind() {
    return kind;
  }

  boolean isNumeric() {
    return kind == Kind.INTEGER || kind == Kind.REAL;
  }

  boolean isList() {
    return descriptor.getMaxRepetitionLevel() > 0;
  }

  /** Returns whether the current value is null, or stands for a list that is null or empty. */
  boolean isNull() {
    return getReader().getCurrentDefinitionLevel() < descriptor.getMaxDefinitionLevel();
  }

  /** Returns whether the current value is in the same row as the previous one. */
  boolean continuesRow() {
    return getReader().getCurrentRepetitionLevel() > 0;
  }

  /** Returns the current value. An unsigned 64-bit value above the range of a long is negative. */
  long getLong() {
    if (physicalType == PrimitiveType.PrimitiveTypeName.INT64) {
      return getReader().getLong();
    }
    int value = getReader().getInteger();
    return isUnsigned() ? Integer.toUnsignedLong(value) : value;
  }

  String formatInteger() {
    return isUnsigned() ? Long.toUnsignedString(getLong()) : Long.toString(getLong());
  }

  private boolean isUnsigned() {
    return logicalType instanceof IntLogicalTypeAnnotation type && !type.isSigned();
  }

  double getDouble() {
    if (logicalType instanceof DecimalLogicalTypeAnnotation decimal) {
      BigInteger unscaled =
          physicalType.javaType.isPrimitive()
              ? BigInteger.valueOf(getLong())
              : new BigInteger(getBytes());
      return new BigDecimal(unscaled, decimal.getScale()).doubleValue();
    }
    return switch (physicalType) {
      case FLOAT -> getReader().getFloat();
      case DOUBLE -> getReader().getDouble();
      case FIXED_LEN_BYTE_ARRAY ->
          Float.float16ToFloat(getReader().getBinary().get2BytesLittleEndian());
      default -> (double) getLong() + (isUnsigned() && getLong() < 0 ? 0x1p64 : 0);
    };
  }

  /** Returns the current value, which the caller must not modify. */
  byte[] getBytes() {
    return getReader().getBinary().getBytesUnsafe();
  }

  /** Moves to the next value. The current one must have been read. */
  void consumeValue() {
    getReader().consume();
  }

  private ColumnReader getReader() {
    return Objects.requireNonNull(reader);
  }
}
