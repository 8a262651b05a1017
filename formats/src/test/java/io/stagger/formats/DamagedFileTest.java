package io.stagger.formats;

import static io.stagger.formats.TestFiles.compressGzip;
import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.point.PointMatrix;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged file is an error that names it, however many bad rows are allowed. */
class DamagedFileTest {
  private static final Map<String, String> ANY_BAD_ROWS = Map.of("max-bad-rows", "1000000");
  private static final String MATRIX_HEAD =
      "%%MatrixMarket matrix coordinate pattern general\n7 7 3\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b.npy",
        "b.snappy.parquet",
        "b.PARQUET",
        "b.csv.gz",
        "b.zst",
        "b.bz2",
        "b.fvecs.gz"
      })
  void rejectsAFileWithoutTheMagicNumberThatItsSuffixRequires(String name) {
    for (String content : List.of("", "PA")) {
      List<InputFile> files = List.of(createText("a", "5 6\n6 7\n"), createText(name, content));

      assertThatThrownBy(() -> readAllEdges(files, 100))
          .hasMessageContaining(name + ": the file is truncated");
      assertThatThrownBy(() -> readPoints(files, Map.of(), 100))
          .hasMessageContaining(name + ": the file is truncated");
    }
  }

  @Test
  void rejectsAnEmptyArrayFileThatWasCompressedLater() throws IOException {
    InputFile file = createFile("a.npy.gz", compressGzip(new byte[0]));

    assertThatThrownBy(() -> readPoints(file, Map.of(), 100))
        .hasMessageContaining("a.npy.gz: the file is truncated");
  }

  @Test
  void readsEmptyTextParts() throws IOException {
    List<InputFile> files =
        List.of(
            createText("part-0", ""),
            createText("part-1.csv", ""),
            createFile("part-2.csv.gz", compressGzip(new byte[0])),
            createFile("part-3.csv.zst", Zstd.compress(new byte[0])),
            createText("part-4.gz", "5 6\n"));

    assertThat(readAllEdges(files, 7)).containsExactly("5|6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"http://a/1\thttp://b/2\n", "10 20\n", "\"a/1\",\"b/2\"\n", "5 6\n# note\n"})
  void rejectsZeroedBytesAnywhereInText(String row) throws IOException {
    byte[] original = row.repeat(20_000).getBytes(UTF_8);
    int start = original.length - 100 * row.length() - 3;
    for (int end : new int[] {start + 1, start + 512, original.length}) {
      byte[] bytes = original.clone();
      Arrays.fill(bytes, start, end, (byte) 0);
      for (byte[] content : List.of(bytes, compressGzip(bytes), Zstd.compress(bytes))) {
        assertThatThrownBy(() -> readAllEdges(List.of(createFile("part", content)), 100_000))
            .hasMessageContainingAll("part, line", "NUL byte");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "(5,6)|(12,2",
        "[5, 6]|[12, 2",
        "('a/1', 'b/2')|('a/1', 'b",
        "5 6|12",
        "a/1,b/2|a/1,",
        "\"a/1\",\"b/2\"|\"a/1\",\"b"
      })
  void rejectsAnIncompleteLastRow(String row, String lastRow) {
    for (int rowCount : new int[] {3, 100}) {
      String text = (row + "\n").repeat(rowCount) + lastRow;

      assertThatThrownBy(() -> readAllEdges(List.of(createText("part", text)), 64))
          .hasMessageContainingAll("part, line " + (rowCount + 1), "truncated");
      assertThat(readAllEdges(List.of(createText("part", text + "\n")), 64)).hasSize(rowCount);
    }
  }

  @Test
  void comparesEachMatrixMarketFileWithItsOwnEntryCount() {
    String complete = MATRIX_HEAD + "5 6\n6 7\n7 5\n";
    String truncated = MATRIX_HEAD + "5 6\n";

    assertThat(readAllEdges(List.of(createText("a", complete), createText("b", complete)), 5))
        .hasSize(6);
    assertThat(
            readAllEdges(List.of(createText("xaa", truncated), createText("xab", "6 7\n7 5\n")), 5))
        .hasSize(3);
    assertThatThrownBy(
            () -> readAllEdges(List.of(createText("a", complete), createText("b", truncated)), 5))
        .hasMessageContaining("b: the file declares 3 entries, but has 1");
    assertThatThrownBy(
            () -> readAllEdges(List.of(createText("a", MATRIX_HEAD), createText("b", complete)), 5))
        .hasMessageContaining("a: the file declares 3 entries, but has 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "% asym unweighted\n% 3 7 7\n",
        "# Directed graph: a.txt\n# Nodes: 3 Edges: 3\n# FromNodeId\tToNodeId\n"
      })
  void comparesAFileOfKonectOrSnapWithItsEdgeCount(String head) {
    List<InputFile> truncated = List.of(createText("a", head + "5\t6\n6\t7\n"));
    assertThat(readAllEdges(List.of(createText("a", head + "5\t6\n6\t7\n7\t5\n")), 5)).hasSize(3);
    assertThatThrownBy(() -> readAllEdges(truncated, 5))
        .hasMessageContainingAll("a: the file declares 3 entries, but has 2", "--comments true");
    assertThat(
            readEdges(truncated, RowShape.EDGE, ReadOptions.parse(Map.of("comments", "true")), 5))
        .hasSize(2);
  }

  @Test
  void comparesAWord2vecFileWithItsWordCountInOneProcess() {
    var options = ReadOptions.parse(Map.of("header", "true", "id-column", "1"));
    String rows = " 2\na 0.5 1.5\nb 2.5 3.5\nc 4.5 5.5\n";
    assertThat(PointMatrix.read(List.of(createText("a", 3 + rows)), options).rowCount())
        .isEqualTo(3);
    assertThatThrownBy(() -> PointMatrix.read(List.of(createText("a", 4 + rows)), options))
        .hasMessageContaining("a: the file declares 4 entries, but has 3");
  }

  @Test
  void readsZstdWithTheLargestWindow() throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new ZstdOutputStream(compressed)) {
      output.write("5 6\n6 7\n".getBytes(UTF_8));
      output.flush();
    }
    byte[] bytes = compressed.toByteArray();
    // The window descriptor of zstd --long=31, whose compressor would allocate gigabytes.
    bytes[5] = (byte) ((31 - 10) << 3);

    assertThat(readAllEdges(List.of(createFile("a.zst", bytes)), 5)).containsExactly("5|6", "6|7");
  }

  @Test
  void rejectsATruncatedMatrixMarketFileBesideAnEdgeList() {
    InputFile edges = createText("b", "1 2\n2 3\n3 1\n");
    InputFile complete = createText("a", MATRIX_HEAD + "5 6\n6 7\n7 5\n");
    InputFile truncated = createText("a", MATRIX_HEAD + "5 6\n");

    assertThat(readAllEdges(List.of(complete, edges), 5)).hasSize(6);
    assertThatThrownBy(() -> readAllEdges(List.of(truncated, edges), 5))
        .hasMessageContaining("a: the file declares 3 entries, but has 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"8 2\n2 3\n", "1 2\n2 8\n"})
  void rejectsATruncatedMatrixMarketFileBesideEdgesOutsideItsMatrix(String edges) {
    List<InputFile> files = List.of(createText("a", MATRIX_HEAD + "5 6\n"), createText("b", edges));

    assertThatThrownBy(() -> readAllEdges(files, 5))
        .hasMessageContaining("a: the file declares 3 entries, but has 1");
  }

  @Test
  void readsASplitMatrixWhoseFirstPartHasAnIdAboveItsOrder() {
    List<InputFile> files =
        List.of(createText("a", MATRIX_HEAD + "5 8\n"), createText("b", "9 2\n2 3\n"));

    assertThat(readAllEdges(files, 5)).containsExactly("5|8", "9|2", "2|3");
  }

  @Test
  void rejectsASplitMatrixWithAnIdAboveItsOrderOnlyInALaterPart() {
    List<InputFile> files =
        List.of(createText("a", MATRIX_HEAD + "5 6\n"), createText("b", "8 2\n2 3\n"));

    assertThatThrownBy(() -> readAllEdges(files, 5))
        .hasMessageContaining("a: the file declares 3 entries, but has 1");
  }

  @Test
  void readsAMatrixMarketFileBesideExactlyAsManyEdgesAsItLacks() {
    List<InputFile> files =
        List.of(createText("a", MATRIX_HEAD + "5 6\n"), createText("b", "1 2\n2 3\n"));

    assertThat(readAllEdges(files, 5)).containsExactly("5|6", "1|2", "2|3");
  }

  private static List<String> readAllEdges(List<InputFile> files, int splitBytes) {
    return readEdges(files, RowShape.EDGE, ReadOptions.parse(ANY_BAD_ROWS), splitBytes);
  }

  private static InputFile createText(String name, String text) {
    return createFile(name, text.getBytes(UTF_8));
  }
}
