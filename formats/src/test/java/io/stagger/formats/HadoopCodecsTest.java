package io.stagger.formats;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.compress.snappy.SnappyHadoopStreams;
import io.stagger.api.StaggerException;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HadoopCodecsTest {
  private static final byte[] TEXT = "1,2\n3,4\n5,6\n".getBytes(UTF_8);

  private static byte[] compressText(String suffix, byte[] text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream output =
        suffix.equals(".snappy")
            ? new SnappyHadoopStreams().createOutputStream(bytes)
            : new DeflaterOutputStream(bytes)) {
      output.write(text);
    }
    return bytes.toByteArray();
  }

  @ParameterizedTest
  @ValueSource(strings = {".snappy", ".deflate"})
  void readsConcatenatedStreams(String suffix) throws IOException {
    var bytes = new ByteArrayOutputStream();
    bytes.write(compressText(suffix, "7,8\n".repeat(100_000).getBytes(UTF_8)));
    bytes.write(compressText(suffix, TEXT));
    assertThat(
            readEdges(
                createFile("part" + suffix, bytes.toByteArray()), RowShape.EDGE, Map.of(), 1000))
        .hasSize(100_003)
        .endsWith("7|8", "1|2", "3|4", "5|6");
  }

  @ParameterizedTest
  @ValueSource(strings = {".snappy", ".deflate"})
  void rejectsEveryTruncation(String suffix) throws IOException {
    byte[] content = compressText(suffix, TEXT);
    for (int length = 0; length < content.length; length++) {
      InputFile file = createFile("part" + suffix, Arrays.copyOf(content, length));
      assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
          .as("%d bytes", length)
          .isInstanceOf(StaggerException.class);
    }
  }

  @Test
  void readsThePartOfAnEmptyPartition() {
    assertThat(readEdges(createFile("part.snappy", new byte[4]), RowShape.EDGE, Map.of(), 100))
        .isEmpty();
  }
}
