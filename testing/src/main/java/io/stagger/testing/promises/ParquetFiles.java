package io.stagger.testing.promises;

import blue.strategic.parquet.ParquetReader;
import blue.strategic.parquet.ParquetWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.schema.MessageTypeParser;

/** Converts between Parquet and tab-separated lines, without the readers under test. */
final class ParquetFiles {
  private ParquetFiles() {}

  /** Replaces {@code tsvFile} with a Parquet file of the same edges. */
  static void convertEdges(Path tsvFile) throws IOException {
    try (ParquetWriter<String[]> writer =
        ParquetWriter.writeFile(
            MessageTypeParser.parseMessageType(
                "message edge { required int64 src; required int64 dst; }"),
            Path.of(tsvFile + ".parquet").toFile(),
            (ids, fields) -> {
              fields.write("src", Long.parseLong(ids[0]));
              fields.write("dst", Long.parseLong(ids[1]));
            })) {
      for (String line : Files.readAllLines(tsvFile)) {
        writer.write(line.split("\t", -1));
      }
    }
    Files.delete(tsvFile);
  }

  /** Returns the rows of an exported table as {@code id<TAB>value} lines. */
  static List<String> readLines(Path file) throws IOException {
    try (Stream<String[]> rows = ParquetReader.streamContentToStrings(file.toFile())) {
      return rows.map(fields ->
              fields[0].substring("id=".length()) + "\t" + fields[1].substring("value=".length()))
          .toList();
    }
  }
}
