package io.stagger.formats.output;

import io.stagger.api.graph.VertexIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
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
        case VertexIds.Text ids ->
            fields.addBinary(
                Binary.fromConstantByteArray(
                    ids.utf8(),
                    ids.offsets()[index],
                    ids.offsets()[index + 1] - ids.offsets()[index]));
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

  /** Parquet's strings must be UTF-8, so a file with any other id has a column of plain bytes. */
  private static boolean hasOnlyUtf8Ids(TableRows rows) {
    return !(rows.ids() instanceof VertexIds.Text ids)
        || IntStream.range(0, ids.getCount())
            .allMatch(index -> {
              byte[] bytes = ids.formatId(index).getBytes(StandardCharsets.UTF_8);
              return Arrays.equals(
                  bytes,
                  0,
                  bytes.length,
                  ids.utf8(),
                  ids.offsets()[index],
                  ids.offsets()[index + 1]);
            });
  }

  private static String describeIdColumn(List<TableRows> batches) {
    return switch (batches.getFirst().ids()) {
      case VertexIds.Numeric numeric ->
          numeric.isUnsigned() ? "int64 id (INTEGER(64,false))" : "int64 id";
      case VertexIds.Text _ ->
          batches.stream().allMatch(ParquetTableWriter::hasOnlyUtf8Ids)
              ? "binary id (STRING)"
              : "binary id";
    };
  }

  static void writeTable(Path path, List<TableRows> batches) throws IOException {
    TableRows first = batches.getFirst();
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message result { required %s; required %s value; %s }"
                .formatted(
                    describeIdColumn(batches),
                    first.isFloat() ? "double" : "int64",
                    first.thirdColumn() == null
                        ? ""
                        : "required float %s;".formatted(first.thirdColumn().name())));
    try (ParquetWriter<Row> writer =
        new WriterBuilder(path, schema)
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
            .withCompressionCodec(CompressionCodecName.SNAPPY)
            .withCodecFactory(new SnappyCodecFactory())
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
