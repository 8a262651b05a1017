package io.stagger.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.edge.CountingReader;
import io.stagger.formats.edge.DeclaredRowCounts;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.point.EmptyRows;
import io.stagger.formats.point.PointReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/** Reads whole files through splits of a given size. */
public final class TestFiles {
  private TestFiles() {}

  public static InputFile createFile(String name, byte[] content) {
    ByteSource source =
        (position, target) -> {
          if (position < content.length) {
            target.put(
                content,
                (int) position,
                (int) Math.min(target.remaining(), content.length - position));
          }
        };
    return new InputFile(name, content.length, 0, () -> source);
  }

  public static InputFile createFile(String text) {
    return createFile("input", text.getBytes(UTF_8));
  }

  public static byte[] createJobJson() {
    return "{\"globalRounds\": 1}".getBytes(UTF_8);
  }

  public static InputFile findFile(Path path) {
    return FileAccess.createUnrestricted().listFiles(path.toString()).getFirst();
  }

  public static byte[] readResource(String name) throws IOException {
    try (InputStream input = TestFiles.class.getResourceAsStream("/" + name)) {
      return input.readAllBytes();
    }
  }

  public static byte[] compressGzip(byte[] content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(content);
    }
    return bytes.toByteArray();
  }

  /** Returns each row as its fields joined by '|'. */
  public static List<String> readEdges(
      InputFile file, RowShape shape, Map<String, String> optionValues, int splitBytes) {
    return readEdges(List.of(file), shape, ReadOptions.parse(optionValues), splitBytes);
  }

  public static List<String> readEdges(
      List<InputFile> files, RowShape shape, ReadOptions statedOptions, int splitBytes) {
    InputSchema schema =
        EdgeReader.resolveSchema(files, shape, statedOptions.idType(), statedOptions);
    ReadOptions options = statedOptions.withSchema(schema);
    IdType idType = schema.idType();
    List<String> rows = new ArrayList<>();
    EdgeBatch batch = new EdgeBatch();
    SplitQuotes quotes = new SplitQuotes();
    DeclaredRowCounts rowCounts = new DeclaredRowCounts();
    for (FileSplit split : listSplits(files, splitBytes)) {
      try (EdgeReader reader =
          new CountingReader(
              EdgeReader.open(split, shape, idType, options), split.file().name(), rowCounts)) {
        while (reader.read(batch)) {
          for (int row = 0; row < batch.count; row++) {
            rows.add(formatRow(batch, row, shape, idType));
          }
        }
        quotes.addSplit(files.indexOf(split.file()), split.start(), reader.getQuoteSummary());
      }
    }
    quotes.checkFiles(index -> files.get(index).name(), options);
    rowCounts.checkComplete();
    return rows;
  }

  private static String formatRow(EdgeBatch batch, int row, RowShape shape, IdType idType) {
    List<String> fields = new ArrayList<>();
    for (int idIndex = 0; idIndex < shape.getIdCount(); idIndex++) {
      int index = row * shape.getIdCount() + idIndex;
      int start = batch.textOffsets[index];
      fields.add(
          idType == IdType.STRING
              ? new String(batch.text, start, batch.textOffsets[index + 1] - start, UTF_8)
              : formatId(idIndex == 0 ? batch.sources[row] : batch.targets[row], batch.idSigns));
    }
    return String.join("|", fields) + (shape.hasValue() ? "|" + batch.values[row] : "");
  }

  /** Returns each row in the format of {@link Arrays#toString}. */
  public static List<String> readPoints(
      InputFile file, Map<String, String> options, int splitBytes) {
    return readPoints(List.of(file), options, splitBytes);
  }

  /** A row starts with its id, if there is an id column. */
  public static List<String> readPoints(
      List<InputFile> files, Map<String, String> optionValues, int splitBytes) {
    ReadOptions options = ReadOptions.parse(optionValues);
    options = options.withSchema(PointReader.resolveSchema(files, options));
    List<String> rows = new ArrayList<>();
    SplitQuotes quotes = new SplitQuotes();
    EmptyRows emptyRows = new EmptyRows();
    for (FileSplit split : listSplits(files, splitBytes)) {
      try (PointReader reader = PointReader.open(split, options)) {
        int length = reader.getDimensionCount();
        float[] batch = new float[2 * length];
        for (int count = reader.readRows(batch, 2); count > 0; count = reader.readRows(batch, 2)) {
          for (int row = 0; row < count; row++) {
            rows.add(
                (options.idColumn() == null ? "" : reader.getIds().formatId(row))
                    + Arrays.toString(Arrays.copyOfRange(batch, row * length, (row + 1) * length)));
          }
        }
        quotes.addSplit(files.indexOf(split.file()), split.start(), reader.getQuoteSummary());
        emptyRows.addSplit(files.indexOf(split.file()), split.start(), reader);
      }
    }
    quotes.checkFiles(index -> files.get(index).name(), options);
    emptyRows.checkOrder(index -> files.get(index).name());
    return rows;
  }

  private static String formatId(long id, IdSigns signs) {
    return signs == IdSigns.UNSIGNED ? Long.toUnsignedString(id) : Long.toString(id);
  }

  private static List<FileSplit> listSplits(List<InputFile> files, int splitBytes) {
    List<FileSplit> splits = new ArrayList<>();
    for (InputFile file : files) {
      for (long start = 0; start < Math.max(1, file.size()); start += splitBytes) {
        splits.add(new FileSplit(file, start, Math.min(file.size(), start + splitBytes)));
      }
    }
    return splits;
  }
}
