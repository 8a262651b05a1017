package io.stagger.formats;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The same table gives the same ids, or the same error, as text and as Parquet. */
class IdRulesTest {
  private static final int ROW_COUNT = 40;
  private static final String PAGE = "'http://a/' || range";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"csv,nan", "parquet,nan", "parquet,None", "parquet,<NA>", "parquet,\\N"})
  void aMissingValueMarkerIsABadRow(String format, String marker) throws Exception {
    InputFile file =
        writeEdges(format, PAGE, "if(range = 30, '%s', 'http://a/0')".formatted(marker));

    assertThatThrownBy(() -> readRows(file, Map.of()))
        .hasMessageContainingAll(marker, "--ids string");
    assertThat(readRows(file, Map.of("max-bad-rows", "1"))).hasSize(ROW_COUNT - 1);
    assertThat(readRows(file, Map.of("ids", "string"))).contains("http://a/30|" + marker);
  }

  @Test
  void aMissingValueMarkerIsNoIdOfAPoint() throws Exception {
    InputFile file =
        writeQuery(
            "parquet",
            "SELECT if(range = 30, 'nan', 'p' || range) AS id, range / 4 AS x FROM range(40)");

    assertThatThrownBy(() -> readPoints(file, Map.of("id-column", "id"), 1 << 20))
        .hasMessageContainingAll("row index 30", "'nan'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'7.0'", "if(range = 30, '7.0', '7')"})
  void integersThatBecameFloatsNeedAnIdType(String target) throws Exception {
    InputFile file = writeEdges("parquet", "range::VARCHAR", target);

    assertThatThrownBy(() -> readRows(file, Map.of()))
        .hasMessageContainingAll("'7.0'", "--ids integer");
    assertThat(readRows(file, Map.of("ids", "integer"))).isEqualTo(listRows(row -> row + "|7"));
    assertThat(readRows(file, Map.of("ids", "string"))).contains("30|7.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void aBlankAroundAnIdNeedsTheTrimOption(String format) throws Exception {
    InputFile file = writeEdges(format, PAGE, "if(range = 30, 'http://a/0 ', 'http://a/0')");

    assertThatThrownBy(() -> readRows(file, Map.of())).hasMessageContaining("--trim true");
    assertThatThrownBy(() -> readRows(file, Map.of("ids", "string")))
        .hasMessageContaining("--trim true");
    assertThat(readRows(file, Map.of("trim", "true")))
        .isEqualTo(listRows(row -> "http://a/" + row + "|http://a/0"));
    assertThat(readRows(file, Map.of("trim", "false"))).contains("http://a/30|http://a/0 ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void aRoundedNumberIsAnError(String format) throws Exception {
    InputFile file = writeEdges(format, PAGE, "if(range = 30, '1.23457E+17', 'http://a/0')");

    assertThatThrownBy(() -> readRows(file, Map.of())).hasMessageContaining("rounded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void aHeaderAmongTheRowsIsABadRow(String format) throws Exception {
    InputFile file =
        writeEdges(
            format,
            "if(range = 30, 'source', %s)".formatted(PAGE),
            "if(range = 30, 'target', 'http://a/0')");

    assertThatThrownBy(() -> readRows(file, Map.of())).hasMessageContaining("looks like a header");
    assertThat(readRows(file, Map.of("max-bad-rows", "1"))).hasSize(ROW_COUNT - 1);
  }

  /** No target is among the sources, as in the first rows of a large graph. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      value = {
        "csv:'':' ':space",
        "csv:'':|:pipe",
        "csv:W:'; ':semicolon",
        "csv:W:,:comma",
        "parquet:'':' ':space",
        "parquet:W:|:pipe",
        "parquet:W:', ':comma"
      })
  void theAdviceForAListOfTargetsGivesEveryEdge(
      String format, String prefix, String separator, String separatorName) throws Exception {
    InputFile file =
        writeEdges(
            format,
            "'%s' || (100 + range)".formatted(prefix),
            "if(range = 30, NULL, '%s' || (700 + range) || '%s%1$s900')"
                .formatted(prefix, separator));

    assertThatThrownBy(() -> readRows(file, Map.of()))
        .hasMessageContaining("--target-separator " + separatorName);
    assertThat(readRows(file, Map.of("target-separator", separatorName)))
        .isEqualTo(
            IntStream.range(0, ROW_COUNT)
                .filter(row -> row != 30)
                .boxed()
                .flatMap(row ->
                    IntStream.of(700 + row, 900)
                        .mapToObj(target -> prefix + (100 + row) + "|" + prefix + target))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void aListMayExceedABatchAndHaveABadElement(String format) throws Exception {
    int targetCount = 2 * EdgeBatch.CAPACITY + 1;
    InputFile file =
        writeEdges(format, PAGE, "'nan|' || repeat('http://a/0|', %d)".formatted(targetCount));

    assertThat(readRows(file, Map.of("target-separator", "pipe", "max-bad-rows", "" + ROW_COUNT)))
        .hasSize(ROW_COUNT * targetCount)
        .allMatch(row -> row.endsWith("|http://a/0"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet", "json"})
  void theElementsOfTargetListsDecideTheIdType(String format) throws Exception {
    Map<String, String> options = Map.of("target-separator", "pipe");
    InputFile integers = writeEdges(format, "range", "range || '|900'");
    InputFile strings = writeEdges(format, "range", "'W' || range || '|W900'");
    InputFile padded = writeEdges(format, "range", "'0' || range || '|0900'");

    assertThat(Stream.of(integers, strings, padded))
        .map(file ->
            EdgeReader.resolveSchema(List.of(file), RowShape.EDGE, null, ReadOptions.parse(options))
                .idType())
        .containsExactly(IdType.INTEGER, IdType.STRING, IdType.STRING);
    assertThat(readRows(integers, options)).hasSize(2 * ROW_COUNT).contains("7|7", "7|900");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet", "json"})
  void aLaterElementWithAnotherSpellingIsAnError(String format) throws Exception {
    InputFile file =
        writeQuery(
            format, "SELECT range AS src, if(range = 1500, '07', '7|8') AS dst FROM range(1501)");

    assertThatThrownBy(() -> readRows(file, Map.of("target-separator", "pipe")))
        .hasMessageContainingAll("'07'", "--ids string");
  }

  @Test
  void aNamedIndexBesideASourceAndATargetIsNoId() throws IOException {
    InputFile file = createFile("table", TestFiles.readResource("arrow-edge-index.parquet"));

    assertThat(readRows(file, Map.of())).containsExactly("1|2", "2|3");
  }

  @Test
  void noRuleAppliesToBinaryIds() throws Exception {
    InputFile file = writeEdges("parquet", "unhex('20' || md5(range::VARCHAR))", "unhex('02ff20')");

    assertThat(readRows(file, Map.of())).hasSize(ROW_COUNT).allMatch(row -> row.startsWith(" "));
    assertThat(readRows(file, Map.of("ids", "string", "trim", "true")))
        .isEqualTo(readRows(file, Map.of()));
  }

  private static List<String> listRows(IntFunction<String> formatter) {
    return IntStream.range(0, ROW_COUNT).mapToObj(formatter).toList();
  }

  private static List<String> readRows(InputFile file, Map<String, String> options) {
    return readEdges(file, RowShape.EDGE, options, (int) file.size() / 3);
  }

  private InputFile writeEdges(String format, String source, String target)
      throws SQLException, IOException {
    return writeQuery(
        format, "SELECT %s AS src, %s AS dst FROM range(%d)".formatted(source, target, ROW_COUNT));
  }

  private InputFile writeQuery(String format, String query) throws SQLException, IOException {
    Path path = directory.resolve("table");
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (FORMAT %s)".formatted(query, path, format));
    }
    return createFile(format.equals("json") ? "table.json" : "table", Files.readAllBytes(path));
  }
}
