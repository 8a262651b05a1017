package io.stagger.formats.output;

import blue.strategic.parquet.ParquetWriter;
import blue.strategic.parquet.ValueWriter;
import io.stagger.api.graph.VertexIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Writes a Snappy-compressed Parquet file with the columns {@code id} and {@code value}. */
final class ParquetTableWriter {
  private record Row(TableRows rows, int index) {
    void writeFields(ValueWriter fields) {
      if (rows.ids() instanceof VertexIds.Numeric ids) {
        fields.write("id", ids.values()[index]);
      } else {
        fields.write("id", rows.ids().formatId(index));
      }
      if (rows.isFloat()) {
        fields.write("value", Double.longBitsToDouble(rows.values()[index]));
      } else {
        fields.write("value", rows.values()[index]);
      }
    }
  }

  private ParquetTableWriter() {}

  static void writeTable(Path path, List<TableRows> batches) throws IOException {
    TableRows first = batches.getFirst();
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message result { required %s; required %s value; }"
                .formatted(
                    first.ids() instanceof VertexIds.Numeric ? "int64 id" : "binary id (STRING)",
                    first.isFloat() ? "double" : "int64"));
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
