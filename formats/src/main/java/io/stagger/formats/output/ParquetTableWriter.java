package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;

/**
 * Writes a Snappy-compressed Parquet file with the columns {@code id}, {@code value} and any third.
 * It has version 1 pages, because fastparquet misreads the delta encodings of version 2.
 */
final class ParquetTableWriter {
  private record Row(TableRows rows, int index) {
    void writeFields(RecordConsumer fields) {
      fields.startMessage();
      fields.startField("id", 0);
      switch (rows.ids()) {
        case VertexIds.Numeric ids -> fields.addLong(ids.values()[index]);
        case VertexIds.Text ids -> fields.addBinary(Binary.fromString(decodeId(ids, index)));
      }
      fields.endField("id", 0);
      fields.startField("value", 1);
      if (rows.isFloat()) {
        fields.addDouble(Double.longBitsToDouble(rows.values()[index]));
      } else {
        fields.addLong(rows.values()[index]);
      }
      fields.endField("value", 1);
      if (rows.thirdColumn() != null) {
        fields.startField(rows.thirdColumn().name(), 2);
        fields.addFloat(rows.thirdColumn().values()[index]);
        fields.endField(rows.thirdColumn().name(), 2);
      }
      fields.endMessage();
    }
  }

  private static final class RowWriteSupport extends WriteSupport<Row> {
    private final MessageType schema;
    private @Nullable RecordConsumer consumer;

    RowWriteSupport(MessageType schema) {
      this.schema = schema;
    }

    @Override
    @SuppressWarnings("deprecation") // The method is abstract.
    public WriteContext init(Configuration configuration) {
      return new WriteContext(schema, Map.of());
    }

    @Override
    public void prepareForWrite(RecordConsumer recordConsumer) {
      consumer = recordConsumer;
    }

    @Override
    public void write(Row row) {
      row.writeFields(Objects.requireNonNull(consumer));
    }
  }

  private static final class WriterBuilder extends ParquetWriter.Builder<Row, WriterBuilder> {
    private final MessageType schema;

    WriterBuilder(Path path, MessageType schema) {
      super(new LocalOutputFile(path));
      this.schema = schema;
    }

    @Override
    protected WriterBuilder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // The method is abstract.
    protected WriteSupport<Row> getWriteSupport(Configuration configuration) {
      return new RowWriteSupport(schema);
    }
  }

  private ParquetTableWriter() {}

  /** Decoding replaces invalid bytes, which could give two vertices the same id. */
  private static String decodeId(VertexIds.Text ids, int index) {
    String id = ids.formatId(index);
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    if (!Arrays.equals(
        bytes, 0, bytes.length, ids.utf8(), ids.offsets()[index], ids.offsets()[index + 1])) {
      throw StaggerException.invalidInput(
          "the id '%.100s' is not valid UTF-8, which Parquet requires; pass --output-format tsv"
              .formatted(id));
    }
    return id;
  }

  private static String describeIdColumn(VertexIds ids) {
    return switch (ids) {
      case VertexIds.Numeric numeric ->
          numeric.isUnsigned() ? "int64 id (INTEGER(64,false))" : "int64 id";
      case VertexIds.Text _ -> "binary id (STRING)";
    };
  }

  static void writeTable(Path path, List<TableRows> batches) throws IOException {
    TableRows first = batches.getFirst();
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message result { required %s; required %s value; %s }"
                .formatted(
                    describeIdColumn(first.ids()),
                    first.isFloat() ? "double" : "int64",
                    first.thirdColumn() == null
                        ? ""
                        : "required float %s;".formatted(first.thirdColumn().name())));
    try (ParquetWriter<Row> writer =
        new WriterBuilder(path, schema)
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
            .withCompressionCodec(CompressionCodecName.SNAPPY)
            .withWriterVersion(WriterVersion.PARQUET_1_0)
            .withDictionaryEncoding("id", false)
            .build()) {
      for (TableRows rows : batches) {
        for (int index = 0; index < rows.values().length; index++) {
          writer.write(new Row(rows, index));
        }
      }
    }
  }
}
