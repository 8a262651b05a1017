package io.stagger.formats;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnsupportedFormatsTest {
  @ParameterizedTest
  @CsvSource({
    "504b03041400, zip",
    "fd377a585a00, xz",
    "4f5243110000, ORC",
    "4f626a010400, Avro",
    "894844460d0a1a0a00, HDF5",
    "40000000000000007b22, safetensors"
  })
  void namesBinaryFormats(String hex, String name) {
    InputFile file = createFile("input", HexFormat.of().parseHex(hex));
    assertThatThrownBy(() -> readPoints(file, Map.of(), 100))
        .hasMessageContainingAll(name, "not supported")
        .hasMessageNotContaining("damaged");
  }

  @Test
  void namesTextFormats() {
    assertThatThrownBy(() ->
            readEdges(createFile("c roads\np sp 2 1\na 1 2 7\n"), RowShape.EDGE, Map.of(), 100))
        .hasMessageContaining("DIMACS");
    assertThatThrownBy(() -> readPoints(createFile("+1 1:0.5 3:1\n-1 2:4\n"), Map.of(), 100))
        .hasMessageContaining("LIBSVM");
  }

  @Test
  void readsIdsThatStartLikeAMagicNumber() {
    assertThat(
            readEdges(
                createFile("ORC\tARROW1\nc\tp\n"), RowShape.EDGE, Map.of("header", "false"), 100))
        .containsExactly("ORC|ARROW1", "c|p");
  }
}
