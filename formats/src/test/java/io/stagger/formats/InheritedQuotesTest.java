package io.stagger.formats;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.RowShape;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Side inputs that inherit {@code --quotes}, but may be copies of a job's table. */
class InheritedQuotesTest {
  @ParameterizedTest
  @ValueSource(strings = {"a\"b", "\"a\"", "#tag", " a"})
  void rejectsAnIdThatIsQuotedAsInAResultTable(String id) {
    String field = '"' + id.replace("\"", "\"\"") + '"';
    String text = "c\t0.25\n".repeat(40) + field + "\t0.5\n";

    assertThatThrownBy(() -> readValues(text, Map.of(), "none"))
        .hasMessageContaining("--file-option warm-start.quotes=double");
    assertThat(readValues(text, Map.of("quotes", "double"), "none").getLast()).startsWith(id + "|");
    assertThat(readValues(text, Map.of("quotes", "none"), "none").getLast())
        .startsWith(field + "|");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a\"b\t0.5\n",
        "\"Heroes\"\t0.5\n",
        "\"\t0.5\n\"\"\t0.5\n\"\"\"\t0.5\n",
        "\"a\" or \"b\"\t0.5\n",
        "\"a\"\"b\",0.5\n",
        "id\trank\n\"a\"\"b\"\t0.5\n"
      })
  void inheritsQuotesForRowsThatNoJobWrites(String text) {
    assertThat(readValues(text, Map.of(), "none"))
        .isNotEmpty()
        .isEqualTo(readValues(text, Map.of("quotes", "none"), "none"));
  }

  @Test
  void rejectsOnlyBackslashesThatAJobMayHaveWritten() {
    assertThatThrownBy(() -> readValues("\"#a\\\\b\"\t0.5\n", Map.of(), "backslash"))
        .hasMessageContaining("--file-option warm-start.quotes=backslash");
    assertThat(
            readValues(
                "\"a\\\\b\"\t0.5\n\"a\\\\\\\"b\"\t0.5\n\"#a\"\t0.5\n", Map.of(), "backslash"))
        .hasSize(3);
  }

  @Test
  void inheritsQuotesForAVertexListWithOneColumn() {
    ReadOptions options =
        ReadOptions.parseSideInput("vertices", Map.of("header", "false"), Map.of("quotes", "none"));

    assertThat(readEdges(List.of(createFile("c\n\"#tag\"\n")), RowShape.VERTEX, options, 100))
        .containsExactly("c", "\"#tag\"");
  }

  private static List<String> readValues(
      String text, Map<String, String> options, String mainQuotes) {
    return readEdges(
        List.of(createFile(text)),
        RowShape.VERTEX_VALUE,
        ReadOptions.parseSideInput("warm-start", options, Map.of("quotes", mainQuotes)),
        100);
  }
}
