package io.stagger.formats.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;

/** Decodes the values of one page with parquet-java, whose classes only such a page loads. */
final class LibraryDecoder {
  private final Type type;
  private final ValuesReader reader;

  LibraryDecoder(ParquetLeaf leaf, String encoding, ByteBuffer content, int entryCount)
      throws IOException {
    type = leaf.getType();
    PrimitiveTypeName typeName =
        type == Type.BYTE_ARRAY ? PrimitiveTypeName.BINARY : PrimitiveTypeName.valueOf(type.name());
    var primitive =
        new PrimitiveType(Repetition.REQUIRED, typeName, leaf.element().getType_length(), "");
    reader =
        Encoding.valueOf(encoding)
            .getValuesReader(
                new ColumnDescriptor(new String[0], primitive, 0, 0), ValuesType.VALUES);
    reader.initFromPage(entryCount, ByteBufferInputStream.wrap(content.slice()));
  }

  void readValues(ValueBatch batch, int count) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int index = 0; index < count; index++) {
      batch.numbers[index] =
          switch (type) {
            case BOOLEAN -> reader.readBoolean() ? 1 : 0;
            case INT32 -> reader.readInteger();
            case INT64 -> reader.readLong();
            case FLOAT -> Float.floatToRawIntBits(reader.readFloat());
            case DOUBLE -> Double.doubleToRawLongBits(reader.readDouble());
            default -> {
              int start = bytes.size();
              bytes.writeBytes(reader.readBytes().getBytesUnsafe());
              yield ValueBatch.packRange(start, bytes.size() - start);
            }
          };
    }
    batch.bytes = bytes.toByteArray();
  }
}
