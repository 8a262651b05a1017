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
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A header below the first row is a bad row or a comment, and may state another column order. */
class SkippedHeaderTest {
  private static final Map<String, String> OPTIONS = Map.of("max-bad-rows", "9");
  private static final String ROWS = "5,6\n6,7\n".repeat(10);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "My,report\ndst,src\n",
        "My,report\nMonday,run\n# dst src\n",
        "My,report\nMonday,run\n% Columns: dst, src\n",
        "page,link\n1,2\n\"Link\",\"Page\"\n",
        "dst,src\n1,2\nsource,target\n",
        "1,2\n2,3\ndst,src\n",
        "1,2\n2,3\n# dst src\n"
      })
  void rejectsASkippedHeaderThatReversesTheEdges(String prefix) {
    for (int splitBytes : new int[] {7, 1000}) {
      assertThatThrownBy(
              () -> readEdges(createFile(prefix + ROWS), RowShape.EDGE, OPTIONS, splitBytes))
          .hasMessageContaining("changes the order of the columns");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "My,report\nsrc,dst\n",
        "src,dst\n1,2\nSRC,DST\n",
        "src,dst\n1,2\nunknown,missing\n",
        "1,2\n2,3\n# Joined on: dst, src\n",
        "1,2\n2,3\n# Target graph\n"
      })
  void skipsALineThatStatesNoOtherOrder(String prefix) {
    assertThat(readEdges(createFile(prefix + ROWS), RowShape.EDGE, OPTIONS, 7)).endsWith("6|7");
  }

  @Test
  void takesTheOrderFromSelectedIndexes() {
    InputFile file = createFile("My,report\ndst,src\n" + ROWS);

    assertThat(readEdges(file, RowShape.EDGE, Map.of("max-bad-rows", "1", "columns", "2,1"), 7))
        .endsWith("7|6");
  }

  @Test
  void comparesAFileWithoutAHeaderWithTheSchema() {
    List<InputFile> files =
        List.of(
            createFile("a", ("dst,src\n" + ROWS).getBytes(UTF_8)),
            createFile("b", (ROWS + "dst,src\n" + ROWS).getBytes(UTF_8)),
            createFile("c", (ROWS + "src,dst\n" + ROWS).getBytes(UTF_8)));
    ReadOptions options = ReadOptions.parse(OPTIONS);

    assertThat(readEdges(files.subList(0, 2), RowShape.EDGE, options, 50))
        .containsOnly("6|5", "7|6");
    assertThatThrownBy(() -> readEdges(files, RowShape.EDGE, options, 50))
        .hasMessageContainingAll("c, line 21", "changes the order of the columns");
  }

  @Test
  void rejectsASkippedHeaderThatExchangesCoordinates() {
    InputFile file = createFile("id,x,y\n" + "a,0.5,1.5\n".repeat(9) + "id,y,x\nb,1.5,0.5\n");

    assertThatThrownBy(() -> readPoints(file, Map.of("max-bad-rows", "1", "id-column", "id"), 100))
        .hasMessageContaining("changes the order of the columns");
  }
}
