package io.stagger.formats.text;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparkCsvPartsTest {
  private static final String SPARK_NAME =
      "in/part-0000%d-3f2a9c1e-7b4d-4e8a-9c55-0d1e2f3a4b5c-c000.csv";

  @ParameterizedTest
  @ValueSource(strings = {SPARK_NAME, "in/part-0000%d.csv.deflate"})
  void readsANumberedRowAsDataIfAnotherPartHasNoHeader(String nameFormat) throws IOException {
    assertThat(readParts(nameFormat, "0,1\n0,2\n", "4,5\n5,6\n"))
        .containsExactly("0|1", "0|2", "4|5", "5|6");
    assertThat(readParts(nameFormat, "4,5\n5,6\n", "0,1\n0,2\n"))
        .containsExactly("4|5", "5|6", "0|1", "0|2");
  }

  @Test
  void readsANumberedRowAsAPoint() throws IOException {
    List<InputFile> files = createParts(SPARK_NAME, "0,1\n0.5,2.5\n", "4.5,5.5\n5.5,6.5\n");

    assertThat(readPoints(files, Map.of(), 100)).hasSize(4).startsWith("[0.0, 1.0]");
  }

  @Test
  void readsWordsInALaterPartAsData() throws IOException {
    assertThat(readParts(SPARK_NAME, "/a,/b\n/b,/c\n", "ann,bob\neve,joe\n")).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,1\n4,5\n", "0,1\n", "", "src,dst\n4,5\n"})
  void rejectsANumberedRowIfNoOtherPartLacksAHeader(String secondPart) {
    assertThatThrownBy(() -> readParts(SPARK_NAME, "0,1\n0,2\n", secondPart))
        .hasMessageContaining("numbered header of pandas");
  }

  /** A split file of pandas has its header in the first part only. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "in/part-0000%d.csv",
        "in/part-0000%d.deflate",
        "in/%d/part-00000.csv.deflate",
        "in/part-00000-3f2a9c1e-7b4d-4e8a-9c55-0d1e2f3a4b5%d-c000.csv"
      })
  void rejectsANumberedRowBesideAFileOfAnotherWrite(String nameFormat) {
    assertThatThrownBy(() -> readParts(nameFormat, "0,1\n0,2\n", "4,5\n5,6\n"))
        .hasMessageContaining("numbered header of pandas");
  }

  private static List<String> readParts(String nameFormat, String... texts) throws IOException {
    return readEdges(createParts(nameFormat, texts), RowShape.EDGE, ReadOptions.DEFAULT, 100);
  }

  private static List<InputFile> createParts(String nameFormat, String... texts)
      throws IOException {
    List<InputFile> files = new ArrayList<>();
    for (String text : texts) {
      var bytes = new ByteArrayOutputStream();
      try (OutputStream output =
          nameFormat.endsWith(".deflate") ? new DeflaterOutputStream(bytes) : bytes) {
        output.write(text.getBytes(UTF_8));
      }
      files.add(createFile(nameFormat.formatted(files.size()), bytes.toByteArray()));
    }
    return files;
  }
}
