package io.stagger.testing.promises;

import blue.strategic.parquet.ParquetReader;
import blue.strategic.parquet.ParquetWriter;
import io.stagger.formats.npy.NpyArray;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.schema.MessageTypeParser;

/** Converts between Parquet and other formats, without the readers under test. */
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

  /** Replaces {@code npyFile} with a Parquet file that has one column for each dimension. */
  static void convertPoints(Path npyFile) throws IOException {
    NpyArray array = NpyArray.read(npyFile);
    float[] values = array.values().toFloatArray();
    int dimensionCount = (int) array.shape()[1];
    String schema =
        IntStream.range(0, dimensionCount)
            .mapToObj("required float x%d;"::formatted)
            .collect(Collectors.joining(" ", "message point { ", " }"));
    try (ParquetWriter<Integer> writer =
        ParquetWriter.writeFile(
            MessageTypeParser.parseMessageType(schema),
            Path.of(npyFile + ".parquet").toFile(),
            (row, fields) -> {
              for (int dimension = 0; dimension < dimensionCount; dimension++) {
                fields.write("x" + dimension, values[row * dimensionCount + dimension]);
              }
            })) {
      for (int row = 0; row < array.shape()[0]; row++) {
        writer.write(row);
      }
    }
    Files.delete(npyFile);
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
