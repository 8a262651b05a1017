package io.stagger.formats.output;

import blue.strategic.parquet.ParquetWriter;
import blue.strategic.parquet.ValueWriter;
import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Writes a Snappy-compressed Parquet file with the columns {@code id} and {@code value}. */
final class ParquetTableWriter {
  private record Row(TableRows rows, int index) {
    void writeFields(ValueWriter fields) {
      switch (rows.ids()) {
        case VertexIds.Numeric ids -> fields.write("id", ids.values()[index]);
        case VertexIds.Text ids -> fields.write("id", decodeId(ids, index));
      }
      if (rows.isFloat()) {
        fields.write("value", Double.longBitsToDouble(rows.values()[index]));
      } else {
        fields.write("value", rows.values()[index]);
      }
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
            "message result { required %s; required %s value; }"
                .formatted(describeIdColumn(first.ids()), first.isFloat() ? "double" : "int64"));
    try (ParquetWriter<Row> writer =
        ParquetWriter.writeFile(schema, path.toFile(), Row::writeFields)) {
      for (TableRows rows : batches) {
        for (int index = 0; index < rows.values().length; index++) {
          writer.write(new Row(rows, index));
        }
      }
    }
  }
}
