package io.stagger.formats.npy;

import static io.stagger.formats.TestFiles.compressGzip;
import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinaryFormatsTest {
  private static final List<String> POINTS = List.of("[1.0, 2.0]", "[3.0, 200.0]");

  @ParameterizedTest
  @CsvSource({
    "a.fbin, 02000000020000000000803f000000400000404000004843",
    "a.F16BIN, 0200000002000000003c00400042405a",
    "a.u8bin, 0200000002000000010203c8",
    "a.bvecs, 0200000001020200000003c8",
    "a.ivecs, 0200000001000000020000000200000003000000c8000000"
  })
  void readsVectorsAndRejectsTruncations(String name, String hex) throws IOException {
    byte[] content = HexFormat.of().parseHex(hex);
    assertThat(readPoints(createFile(name, content), Map.of(), 3)).isEqualTo(POINTS);
    assertThat(readPoints(createFile(name + ".gz", compressGzip(content)), Map.of(), 7))
        .isEqualTo(POINTS);
    byte[] truncated = Arrays.copyOf(content, content.length - 1);
    for (InputFile file :
        List.of(createFile(name, truncated), createFile(name, compressGzip(truncated)))) {
      assertThatThrownBy(() -> readPoints(file, Map.of(), 100)).hasMessageContaining("truncated");
    }
  }

  @Test
  void readsSignedBytes() {
    assertThat(
            readPoints(
                createFile("a.i8bin", HexFormat.of().parseHex("010000000200000001c8")),
                Map.of(),
                3))
        .containsExactly("[1.0, -56.0]");
  }

  @Test
  void readsBfloat16() {
    ByteBuffer array =
        ByteBuffer.allocate(NpyHeader.ENCODED_BYTES + 8)
            .put(NpyHeader.encode("V2", 2, 2))
            .put(HexFormat.of().parseHex("803f004040404843"));
    assertThat(readPoints(createFile("a.npy", array.array()), Map.of(), 3)).isEqualTo(POINTS);
  }

  @Test
  void readsEdgeArraysInBothOrientations() throws IOException {
    long large = (1L << 53) + 1;
    for (byte[] content :
        List.of(
            encodeIds(2, 4, 1, 2, 3, large, 5, 6, 7, -8),
            encodeIds(4, 2, 1, 5, 2, 6, 3, 7, large, -8))) {
      for (InputFile file :
          List.of(createFile("e.npy", content), createFile("e.npy.gz", compressGzip(content)))) {
        assertThat(readEdges(file, RowShape.EDGE, Map.of(), 20))
            .containsExactly("1|5", "2|6", "3|7", large + "|-8");
      }
      InputFile truncated =
          createFile("e.npy", compressGzip(Arrays.copyOf(content, content.length - 8)));
      assertThatThrownBy(() -> readEdges(truncated, RowShape.EDGE, Map.of(), 20))
          .hasMessageContaining("truncated");
    }
  }

  @Test
  void readsWeightsAndRejectsAnAmbiguousShape() {
    assertThat(
            readEdges(
                createFile("e.npy", encodeIds(2, 3, 1, 2, 9, 3, 4, 8)),
                RowShape.WEIGHTED_EDGE,
                Map.of(),
                20))
        .containsExactly("1|2|9.0", "3|4|8.0");
    assertThatThrownBy(() ->
            readEdges(
                createFile("e.npy", encodeIds(2, 2, 1, 2, 3, 4)), RowShape.EDGE, Map.of(), 20))
        .hasMessageContaining("in each row or in each column");
  }

  @Test
  void aShardWithThreeRowsIsAmbiguousIfColumnsAreSelected() {
    Map<String, String> options = Map.of("columns", "1,2");
    for (byte[] shard : List.of(encodeIds(3, 2, new long[6]), encodeIds(3, 3, new long[9]))) {
      assertThatThrownBy(() -> readEdges(createFile("e.npy", shard), RowShape.EDGE, options, 20))
          .hasMessageContaining("in each row or in each column");
    }
    assertThat(
            readEdges(
                createFile("e.npy", encodeIds(3, 2, new long[6])), RowShape.EDGE, Map.of(), 20))
        .hasSize(3);
  }

  @Test
  void anArrayTakesNoColumnNames() {
    InputFile file = createFile("e.npy", encodeIds(4, 2, new long[8]));

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of("column-names", "dst,src"), 20))
        .hasMessageContainingAll("--column-names", "--columns");
  }

  private static byte[] encodeIds(int rowCount, int columnCount, long... ids) {
    ByteBuffer array =
        ByteBuffer.allocate(NpyHeader.ENCODED_BYTES + ids.length * Long.BYTES)
            .order(LITTLE_ENDIAN)
            .put(NpyHeader.encode("i8", rowCount, columnCount));
    array.asLongBuffer().put(ids);
    return array.array();
  }
}
