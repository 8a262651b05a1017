package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.graph.VertexIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopRowsTest {
  @Test
  void theResultIgnoresTheDivisionAndRepeats() throws IOException {
    var random = new Random(1);
    long[] ids = LongStream.range(1000, 2000).toArray();
    long[] values = random.longs(ids.length, 0, 40).toArray();
    List<String> expected =
        IntStream.range(0, ids.length)
            .boxed()
            .sorted(Comparator.comparingLong(row -> -values[row]))
            .limit(60)
            .map(row -> ids[row] + "\t" + values[row] + "\n")
            .toList();
    Map<String, String> options = Map.of(ExportOptions.TOP, "60");
    List<TopRows> workers = List.of(new TopRows(options), new TopRows(options));
    var collector = new TopRows(options);
    for (int task = 0; task < 20; task++) {
      int start = task * 7 % 10 * 100;
      var rows =
          new TableRows(
              new VertexIds.Numeric(Arrays.copyOfRange(ids, start, start + 100)),
              Arrays.copyOfRange(values, start, start + 100),
              false);
      TopRows worker = workers.get(random.nextInt(2));
      worker.addTable(rows);
      TopRun run = worker.takeRows();
      for (int page = 0; page < run.getPageCount(); page++) {
        collector.addPage(run.readPage(page));
      }
    }
    assertThat(takeLines(collector)).isEqualTo(expected);
  }

  @Test
  void equalValuesAreOrderedByTheUnquotedId() throws IOException {
    List<String> ids = List.of("", "a", "a\1", "a\tb", "a\"", "a\"\"b", "a#", "b", "z\"", "\u00e9");
    var top = new TopRows(Map.of(ExportOptions.TOP, "10"));

    ids.reversed().forEach(id -> top.addTable(createRow(id, 7)));

    assertThat(takeLines(top)).isEqualTo(ids.stream().map(id -> formatLine(id, 7)).toList());
  }

  /** The rows take 30 buffers, and each is added twice. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1000, 5500, 20_000})
  void longRowsAreMergedOnDisk(int count, @TempDir Path directory) throws IOException {
    String prefix = "x".repeat(10_000);
    int rowCount = 6000;
    try (var top = new TopRows(Map.of(ExportOptions.TOP, Integer.toString(count)), directory)) {
      for (int index = 0; index < 2 * rowCount; index++) {
        int row = index * 1117 % rowCount;
        top.addTable(createRow(prefix + (1000 + row), -row / 7));
      }

      assertThat(takeLines(top))
          .isEqualTo(
              IntStream.range(0, Math.min(count, rowCount))
                  .mapToObj(row -> formatLine(prefix + (1000 + row), -row / 7))
                  .toList());
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void failedSpillNamesItsDirectory(@TempDir Path directory) {
    var top = new TopRows(Map.of(ExportOptions.TOP, "1000"), directory.resolve("missing"));

    assertThatThrownBy(() ->
            IntStream.range(0, 1000)
                .forEach(row -> top.addTable(createRow("x".repeat(10_000) + row, 0))))
        .hasMessageContaining("cannot write to " + directory.resolve("missing"));
  }

  private static TableRows createRow(String id, long value) {
    byte[] utf8 = id.getBytes(UTF_8);
    return new TableRows(
        new VertexIds.Text(utf8, new int[] {0, utf8.length}), new long[] {value}, false);
  }

  private static String formatLine(String id, long value) {
    return new String(TsvWriter.createLineEncoder(createRow(id, value)).apply(0), UTF_8);
  }

  private static List<String> takeLines(TopRows top) throws IOException {
    List<String> lines = new ArrayList<>();
    TopRun.RowSource rows = top.takeRows().openRows();
    for (TopRows.Row row = rows.readRow(); row != null; row = rows.readRow()) {
      lines.add(new String(row.line(), UTF_8));
    }
    return lines;
  }

  @Test
  void rejectsAnInvalidCount() {
    for (String count : List.of("0", "-1", "x", "1000001")) {
      assertThatThrownBy(() -> TopRows.parseCount(Map.of(ExportOptions.TOP, count)))
          .hasMessageContaining("--top must be");
    }
  }
}
