package io.stagger.formats.arrow;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static io.stagger.formats.TestFiles.readResource;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stagger.api.StaggerException;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrowFormatTest {
  private static final String LONG_ID = "a-page-with-a-long-name";

  @ParameterizedTest
  @ValueSource(strings = {"table.arrows", "table-lz4.feather", "table-zstd.feather"})
  void readsEveryTypeOfPointsAndIds(String name) throws IOException {
    InputFile file = createFile("input", readResource(name));
    for (String columns : List.of("f32", "f16", "f64", "u8", "x,y")) {
      for (String id : List.of("id", "view", "category", "large")) {
        assertThat(readPoints(file, Map.of("columns", columns, "id-column", id), 700))
            .containsExactly("a[1.0, 2.0]", LONG_ID + "[3.0, 200.0]", "c[0.0, 6.0]");
      }
    }
    assertThat(readEdges(file, RowShape.WEIGHTED_EDGE, Map.of("columns", "id,links,y"), 700))
        .containsExactly("a|b|2.0", "a|c|2.0", "c|a|6.0");
    assertThat(
            readEdges(file, RowShape.EDGE, Map.of("columns", "x,hash", "max-bad-rows", "1"), 700))
        .containsExactly("1|1", "3|18446744073709551615");
    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of("columns", "x,hash"), 700))
        .hasMessageContaining("row index 2, column 'hash' is missing or null");
    assertThatThrownBy(() -> readPoints(file, Map.of("columns", "when"), 700))
        .hasMessageContaining("type Date");
  }

  @Test
  void readsLinkedLz4Blocks() throws IOException {
    assertThat(
            readEdges(
                createFile("input", readResource("linked-blocks.feather")),
                RowShape.EDGE,
                Map.of(),
                700))
        .isEqualTo(
            IntStream.range(0, 30_000).mapToObj(row -> row % 97 + "|" + row / 1000).toList());
  }

  @Test
  void verifiesTheChecksumsOfLz4() throws IOException {
    byte[] content = "abc".repeat(20).getBytes(UTF_8);
    var bytes = new ByteArrayOutputStream();
    try (var output =
        new FramedLZ4CompressorOutputStream(
            bytes,
            new FramedLZ4CompressorOutputStream.Parameters(
                FramedLZ4CompressorOutputStream.BlockSize.K64, true, true, false))) {
      output.write(content);
    }
    byte[] frame = bytes.toByteArray();
    assertThat(
            Lz4Frame.decompressFrame(ByteBuffer.wrap(frame).order(LITTLE_ENDIAN), content.length))
        .isEqualTo(content);
    frame[12] ^= 1;
    assertThatThrownBy(() ->
            Lz4Frame.decompressFrame(ByteBuffer.wrap(frame).order(LITTLE_ENDIAN), content.length))
        .hasMessageContaining("checksum");
  }

  @Test
  void theIndexOfPandasIsTheSource() throws IOException {
    assertThat(
            readEdges(
                createFile("input", readResource("pandas-index.feather")),
                RowShape.EDGE,
                Map.of(),
                700))
        .containsExactly("5|1", "7|2", "6|3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"table.arrows", "table-lz4.feather"})
  void damageIsAnInputError(String name) throws IOException {
    byte[] content = readResource(name);
    for (int length = 8; length < content.length; length += 8) {
      InputFile truncated = createFile(name, Arrays.copyOf(content, length));
      assertThatThrownBy(() -> readPoints(truncated, Map.of("columns", "f32"), 700))
          .hasMessageContaining("truncated");
      // The format has no checksum, so a changed value may pass.
      byte[] corrupt = content.clone();
      corrupt[length - length / 8 % 4] ^= 0x55;
      Throwable error =
          catchThrowable(() ->
              readPoints(
                  createFile(name, corrupt), Map.of("columns", "f32", "id-column", "view"), 5000));
      assertThat(error == null || error instanceof StaggerException)
          .as("byte %d: %s", length, error)
          .isTrue();
    }
  }
}
