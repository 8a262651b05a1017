package io.stagger.formats.text;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adjacency lists, and vectors in one field. */
class ListFieldsTest {
  private static final Map<String, String> ADJACENCY = Map.of("adjacency-list", "true");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2,3\n2\n3,1\n",
        "#script.py\n# GMT\n1 2 3\r\n2\r\n3 1",
        "1\t2\t3\n2\t\t\n3\t1\t\n"
      })
  void readsAdjacencyLists(String text) {
    assertThat(readEdges(createFile(text), RowShape.EDGE, ADJACENCY, 3))
        .containsExactly("1|2", "1|3", "3|1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,2,3,4\n2,1,3\n3,1,4\n", "1,2\n2,1,3\n3,1\n"})
  void raggedRowsNameTheOption(String text) {
    assertThatThrownBy(() -> readEdges(createFile(text), RowShape.EDGE, Map.of(), 100))
        .hasMessageContaining("--adjacency-list");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "page,links\n1,2,3\n2,1\n",
        "1: 2 3\n2: 1\n",
        "a,b\nb,\"c\nd\",a\n",
        "a,b\n#c,a\n",
        "1,2\n#N/A,1\n",
        "1,2\n2,1\n3;1;2\n"
      })
  void rejectsAmbiguousAdjacencyLists(String text) {
    assertThatThrownBy(() -> readEdges(createFile(text), RowShape.EDGE, ADJACENCY, 100))
        .hasMessageContaining("pass --");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[1.5, -2e-1]", "[ 1.5 -0.2 ]", "{1.5,-0.2}"})
  void readsAVectorInOneField(String vector) {
    String row = ",\"" + vector + "\"\n";
    assertThat(
            readPoints(
                createFile("id,embedding\na" + row + "b" + row), Map.of("id-column", "id"), 7))
        .containsExactly("a[1.5, -0.2]", "b[1.5, -0.2]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[1]", "[1,,2]", "[1,2", "[1, nan]", "[1 ... 2]", "[1,2f]", "[1,1e99]"})
  void rejectsADamagedVector(String vector) {
    InputFile file = createFile("id\tembedding\na\t[1,2]\nb\t" + vector + "\nc\t[3,4]\n");
    assertThatThrownBy(() -> readPoints(file, Map.of("id-column", "id"), 7))
        .hasMessageContainingAll("line 3", "a list of 2");
  }
}
