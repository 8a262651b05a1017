package io.stagger.formats.parquet;

import static io.stagger.formats.TestFiles.compressGzip;
import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.findFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static io.stagger.formats.TestFiles.readResource;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.TestFiles;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.OutputFormat;
import io.stagger.formats.output.ResultWriter;
import io.stagger.formats.output.StagedOutput;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.LongStream;
import java.util.zip.ZipException;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetCompatibilityTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"uncompressed, V1", "snappy, V1", "gzip, V2", "zstd, V2", "lz4_raw, V1"})
  void readsEachRowGroupOfDuckDbOnce(String codec, String version) throws SQLException {
    InputFile file =
        writeQuery(
            "SELECT range * 1000000007 AS src, (4294967295 - range % 600)::UINTEGER AS dst, 1.25 AS weight FROM range(9000)",
            ", ROW_GROUP_SIZE 2048, DICTIONARY_SIZE_LIMIT 1000, COMPRESSION %s, PARQUET_VERSION %s"
                .formatted(codec, version));

    assertThat(readEdges(file, RowShape.WEIGHTED_EDGE, Map.of(), (int) file.size() / 7))
        .isEqualTo(
            LongStream.range(0, 9000)
                .mapToObj(row -> row * 1000000007 + "|" + (4294967295L - row % 600) + "|1.25")
                .toList());
  }

  @Test
  void measuresTheFractionOfTheSelectedColumns() throws SQLException {
    InputFile file =
        writeQuery(
            "SELECT repeat(md5(range::VARCHAR), 5) AS context, range AS src, -range AS dst FROM range(2000)",
            ", COMPRESSION uncompressed");

    assertThat(
            EdgeReader.estimateSelectedFraction(
                file, RowShape.EDGE, List.of(1, 2), ReadOptions.DEFAULT))
        .isBetween(0.08, 0.1);
  }

  @Test
  void readsRowGroupsInOrderWhateverTheirStatedOffsetsAndSizes() throws IOException, SQLException {
    InputFile written =
        writeQuery("SELECT range::FLOAT AS x FROM range(4200)", ", ROW_GROUP_SIZE 2048");
    byte[] original = Files.readAllBytes(Path.of(written.name()));
    ByteBuffer tail =
        ByteBuffer.wrap(original, original.length - 8, 8).slice().order(ByteOrder.LITTLE_ENDIAN);
    int footerStart = original.length - 8 - tail.getInt(0);
    var footer =
        Util.readFileMetaData(new ByteArrayInputStream(original, footerStart, tail.getInt(0)));
    // Some writers state the offset 0 for a chunk without a dictionary.
    footer
        .getRow_groups()
        .forEach(
            group -> group.getColumns().getFirst().getMeta_data().setDictionary_page_offset(0));
    footer.getRow_groups().get(1).setTotal_compressed_size(3L * original.length);
    var content = new ByteArrayOutputStream();
    content.write(original, 0, footerStart);
    Util.writeFileMetaData(footer, content);
    tail.putInt(0, content.size() - footerStart);
    content.write(original, original.length - 8, 8);

    assertThat(readPoints(createFile("points", content.toByteArray()), Map.of(), 2000))
        .isEqualTo(LongStream.range(0, 4200).mapToObj(row -> "[" + row + ".0]").toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"501", "'501'", "501::DOUBLE"})
  void rejectsAnIdThatLacksThePaddingOfTheFirstFile(String id) throws IOException, SQLException {
    Path padded = Path.of(writeQuery("SELECT '00501' AS src, '10001' AS dst", "").name());
    List<InputFile> files =
        List.of(
            createFile("first", Files.readAllBytes(padded)),
            writeQuery("SELECT '10001' AS src, %s AS dst".formatted(id), ""));

    assertThatThrownBy(() -> readEdges(files, RowShape.EDGE, ReadOptions.DEFAULT, 2000))
        .hasMessageContaining("'501' may have lost its leading zeros");
  }

  @Test
  void verifiesTheChecksumOfAGzipPage() throws IOException {
    byte[] page = compressGzip(new byte[8]);
    page[page.length - 8] ^= 1;

    assertThatThrownBy(() ->
            PageCodecs.decompressPage(
                CompressionCodec.GZIP, ByteBuffer.wrap(page), ByteBuffer.allocate(8)))
        .isInstanceOf(ZipException.class);
  }

  @Test
  void readsTheNamedIndexOfADataFrameAsItsFirstColumn() throws SQLException {
    InputFile file =
        writeQuery(
            "SELECT 2 AS link, 1 AS page",
            ", KV_METADATA {pandas: '{\"index_columns\": [\"page\"]}'}");

    assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).containsExactly("1|2");
    assertThat(readEdges(file, RowShape.VERTEX_VALUE, Map.of(), 100)).containsExactly("1|2.0");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("columns", "1,2"), 100))
        .containsExactly("2|1");
  }

  @Test
  void readsANamedRangeIndexFromTheMetadata() throws SQLException {
    String index = "{'kind': 'range', 'name': 'page', 'start': 10, 'stop': 14, 'step': 2}";
    InputFile file =
        writeQuery(
            "SELECT 7 AS link FROM range(2)",
            ", KV_METADATA {pandas: '%s'}"
                .formatted(
                    ("{'columns': [{'name': 'link'}], 'index_columns': [" + index + "]}")
                        .replace('\'', '"')));
    assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).containsExactly("10|7", "12|7");
  }

  @Test
  void rejectsAColumnThatIsSelectedTwiceOrAmbiguously() throws SQLException {
    InputFile file = writeQuery("SELECT 5 AS \"0\", 6 AS \"1\", 7 AS \"2\"", "");

    assertThatThrownBy(() -> readPoints(file, Map.of("columns", "1-2,2-3"), 100))
        .hasMessageContaining("more than once");
    assertThatThrownBy(() -> readPoints(file, Map.of("columns", "1,2"), 100))
        .hasMessageContaining("pass 1-1 or 2-2");
    assertThat(readPoints(file, Map.of("columns", "2-3"), 100)).containsExactly("[6.0, 7.0]");
  }

  @Test
  void readsListsAndScalarColumnsAsPoints() throws SQLException {
    InputFile file =
        writeQuery(
            "SELECT range AS id, [range, 0.5]::FLOAT[2] AS embedding, 7::DOUBLE AS z FROM range(2)",
            "");

    assertThatThrownBy(() -> readPoints(file, Map.of(), 100)).hasMessageContaining("--columns");
    assertThat(readPoints(file, Map.of("columns", "embedding,z"), 100))
        .containsExactly("[0.0, 0.5, 7.0]", "[1.0, 0.5, 7.0]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"__index_level_0__", "index", "__null_dask_index__"})
  void skipsTheUnnamedIndexOfADataFrameUnlessItHoldsTheIds(String name) throws SQLException {
    String metadata = ", KV_METADATA {pandas: '{\"index_columns\": [\"%s\"]}'}".formatted(name);
    InputFile series = writeQuery("SELECT 2.0 AS b, 7 AS " + name, metadata);
    assertThat(readEdges(series, RowShape.VERTEX_VALUE, Map.of(), 100)).containsExactly("7|2.0");
    InputFile file = writeQuery("SELECT 1 AS a, 2 AS b, 7 AS " + name, metadata);

    assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).containsExactly("1|2");
    assertThat(readPoints(file, Map.of(), 100)).containsExactly("[1.0, 2.0]");
    assertThatThrownBy(() -> readEdges(file, RowShape.WEIGHTED_EDGE, Map.of(), 100))
        .hasMessageContaining("expected 3 columns");
  }

  @Test
  void doesNotReadRowLabelsAsCoordinates() throws SQLException {
    String metadata =
        ", KV_METADATA {pandas: '{\"index_columns\": [\"doc\", \"a\\u00f1o\", \"d[x]\"]}'}";
    for (String name : List.of("doc", "a\u00f1o", "d[x]", "docId", "url_hash")) {
      InputFile file = writeQuery("SELECT 0.5 AS acid, 7 AS \"%s\"".formatted(name), metadata);
      assertThatThrownBy(() -> readPoints(file, Map.of(), 100))
          .hasMessageContaining("'%s' does not look like a coordinate", name);
    }
  }

  @Test
  void matchesCamelCaseEdgeColumnsByName() throws SQLException {
    InputFile file = writeQuery("SELECT 2 AS targetHost, 1 AS sourceHost", "");
    assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).containsExactly("1|2");
  }

  @Test
  void namesTheRowOfANullOrARaggedList() throws SQLException {
    InputFile edges =
        writeQuery(
            "SELECT 1 AS a, nullif(range, 5000) AS b FROM range(9000)", ", ROW_GROUP_SIZE 2048");
    assertThatThrownBy(() -> readEdges(edges, RowShape.EDGE, Map.of(), 5000))
        .hasMessageContaining("row index 5000, column 'b' is null");

    InputFile points =
        writeQuery("SELECT if(range = 7, [1, 2, 3], [1, 2]) AS v FROM range(20)", "");
    assertThatThrownBy(() -> readPoints(points, Map.of(), 5000))
        .hasMessageContaining("row index 7, column 'v' is a list of length 3");
  }

  @Test
  void readsFilesOfSparkAndArrow() throws IOException {
    assertThat(
            readEdges(
                createFile("edges", readResource("spark-edges.parquet")),
                RowShape.WEIGHTED_EDGE,
                Map.of(),
                100))
        .containsExactly("a.io|b.io|0.5", "b.io|\u00e9.io|2.0");
    assertThat(
            readEdges(
                createFile("edges", readResource("arrow-empty-row-group.parquet")),
                RowShape.EDGE,
                Map.of(),
                10_000))
        .containsExactly("1|2");
    InputFile sparse = createFile("points", readResource("spark-sparse-vectors.parquet"));
    assertThat(readPoints(sparse, Map.of(), 100)).containsExactly("[0.0, 2.0, 0.0]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      value = {
        "-5 AS a, 6::DOUBLE AS b => -5|6",
        "18446744073709551615::UBIGINT AS a, 6 AS b => 18446744073709551615|6",
        "-5::DECIMAL(38, 0) AS a, 6::DECIMAL(9, 2) AS b => -5|6",
        "'00000000-0000-0001-8000-0000000000ab'::UUID AS a, 6 AS b => 00000000-0000-0001-8000-0000000000ab|6"
      })
  void readsIdsOfEveryExactType(String columns, String expected) throws SQLException {
    assertThat(readEdges(writeQuery("SELECT " + columns, ""), RowShape.EDGE, Map.of(), 100))
        .containsExactly(expected);
  }

  @Test
  void rejectsAnIdThatItsFloatingPointTypeMayHaveRounded() throws SQLException {
    InputFile file = writeQuery("SELECT 1 AS a, 16777217::FLOAT AS b", "");
    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
        .hasMessageContaining("cannot have rounded");
  }

  @Test
  void matchesShardsByNameAndIgnoresTheTypesOfAnEmptyOne() throws IOException, SQLException {
    List<InputFile> files = new ArrayList<>();
    for (String query :
        List.of("'' AS b, NULL AS a WHERE false", "1 AS a, 2 AS b", "4 AS b, 3 AS a")) {
      files.add(
          createFile(
              "part-" + files.size(),
              Files.readAllBytes(Path.of(writeQuery("SELECT " + query, "").name()))));
    }
    assertThat(readEdges(files, RowShape.EDGE, ReadOptions.DEFAULT, 100))
        .containsExactly("1|2", "3|4");
  }

  @Test
  void readsNestedColumnsAndSkipsBadRows() throws SQLException {
    InputFile file =
        writeQuery(
            "SELECT if(range = 1, NULL, {url: 'u' || range, emb: CASE range WHEN 2 THEN [1, 2, 3] WHEN 3 THEN [1, NULL] ELSE [range, 7] END::FLOAT[]}) AS page, range AS n FROM range(6)",
            "");
    assertThat(
            readPoints(
                file,
                Map.of("columns", "page.emb", "id-column", "page.url", "max-bad-rows", "3"),
                100))
        .containsExactly("u0[0.0, 7.0]", "u4[4.0, 7.0]", "u5[5.0, 7.0]");
    assertThat(
            readEdges(
                file, RowShape.EDGE, Map.of("columns", "n,page.url", "max-bad-rows", "1"), 100))
        .containsExactly("0|u0", "2|u2", "3|u3", "4|u4", "5|u5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hash(range) AS a, range % 3 AS b", "[1.7e9 + range, 1]::DOUBLE[] AS a"})
  void rejectsACoordinateThatFloat32Distorts(String columns) throws SQLException {
    InputFile file = writeQuery("SELECT %s FROM range(9)".formatted(columns), "");
    assertThatThrownBy(() -> readPoints(file, Map.of(), 100))
        .hasMessageContaining("float32 changes the values of column 'a'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if(range = 99, 16777217, 5)",
        "[3, if(range = 99, 16777217, 5)]",
        "[3, if(range = 99, 16777217, 5)]::DOUBLE[]",
        "[range % 2, if(range = 99, 1677721630.5, 5)]::DOUBLE[]"
      })
  void rejectsADistortedValueBelowTheFirstRows(String column) throws SQLException {
    InputFile file = writeQuery("SELECT %s AS a FROM range(100)".formatted(column), "");
    assertThatThrownBy(() -> readPoints(file, Map.of(), 100))
        .hasMessageContaining("column 'a' has a value that float32 rounds to 16777216");
    assertThat(readPoints(file, Map.of("allow-rounding", "true"), 100)).hasSize(100);
  }

  @Test
  void rejectsATruncatedFile() throws IOException {
    InputFile file = createFile("edges", Arrays.copyOf(readResource("spark-edges.parquet"), 300));

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
        .hasMessageContaining("edges: the Parquet file is truncated");
  }

  @Test
  void duckDbReadsTheOutput() throws SQLException {
    try (StagedOutput output = StagedOutput.create(directory + "/out", false)) {
      new ResultWriter(
              FileAccess.createUnrestricted(),
              output.getStagingLocation(),
              OutputFormat.PARQUET,
              0.5)
          .writeBlock(
              0,
              ResultCodec.encode(
                  List.of(
                      new ResultPart.Table(
                          "ranks",
                          new VertexIds.Text("a\u00e9".getBytes(UTF_8), new int[] {0, 1, 3}),
                          ResultValues.of(new double[] {0.2, 3})),
                      new ResultPart.Table(
                          "labels",
                          new VertexIds.Numeric(new long[] {Long.MAX_VALUE}),
                          ResultValues.of(new long[] {4})))));
      output.publish(new byte[0]);
    }

    assertThat(queryTable("ranks")).isEqualTo("a=0.1,\u00e9=1.5");
    assertThat(queryTable("labels")).isEqualTo(Long.MAX_VALUE + "=4");
  }

  @Test
  void writesAnIdThatIsNotUtf8AsBytes() throws IOException {
    var ids = new VertexIds.Text(new byte[] {'a', (byte) 0xE9}, new int[] {0, 2});
    ResultPart table = new ResultPart.Table("ranks", ids, ResultValues.of(new double[] {1}));
    try (StagedOutput output = StagedOutput.create(directory + "/out", false)) {
      var writer =
          new ResultWriter(
              FileAccess.createUnrestricted(),
              output.getStagingLocation(),
              OutputFormat.PARQUET,
              0);
      writer.commitFiles(writer.writeTables(List.of(table), 0, 0, 1));
      output.publish(TestFiles.createJobJson());
    }
    InputFile part = TestFiles.findFile(directory.resolve("out/ranks"));
    try (OpenSplit split = OpenSplit.openReader(FileSplit.of(part), open -> open)) {
      var stored = new ParquetTable(split);
      ParquetColumn column = stored.openLeaves(0).getFirst();
      assertThat(stored.startRow()).isTrue();
      assertThat(column.getLeaf().getTypeName()).isEqualTo("BYTE_ARRAY");
      assertThat(column.formatId()).isEqualTo(ByteBuffer.wrap(ids.utf8()));
    }
  }

  private String queryTable(String name) throws SQLException {
    try (Connection connection = openDatabase();
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT string_agg(id || '=' || value) FROM '%s/out/%s/*.parquet'"
                    .formatted(directory, name))) {
      rows.next();
      return rows.getString(1);
    }
  }

  private InputFile writeQuery(String query, String options) throws SQLException {
    Path path = directory.resolve("table.parquet");
    try (Connection connection = openDatabase();
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, path, options));
    }
    return findFile(path);
  }

  private static Connection openDatabase() throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    return DriverManager.getConnection("jdbc:duckdb:", settings);
  }
}
