package io.stagger.formats;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Each test asserts one of two meanings of the same bytes, and the readers choose the other.
 * journal/identical-bytes-two-meanings.md has the pairs.
 */
class AmbiguousInputTest {
  @Test
  @ExpectedToFail("pandas' column numbers above sorted edges equal the edge from 0 to 1")
  void skipsAHeaderThatLooksLikeData() {
    allowRefusal(() ->
        assertThat(readEdges(createFile("0\t1\n0\t2\n1\t2\n"), RowShape.EDGE, Map.of(), 100))
            .containsExactly("0|2", "1|2"));
  }

  @Test
  @ExpectedToFail("an integer id at the scale of the coordinates equals a coordinate")
  void omitsAnIdThatLooksLikeACoordinate() {
    allowRefusal(() ->
        assertThat(readPoints(createFile("17,20,31\n4,22,9\n25,20,9\n11,3,14\n"), Map.of(), 100))
            .startsWith("[20.0, 31.0]"));
  }

  @Test
  @ExpectedToFail("a row of totals equals a point whose id is Total")
  void skipsARowOfTotals() {
    InputFile file = createFile("id,x\na,0.5\nb,1.5\nTotal,2.0\n");

    allowRefusal(() -> assertThat(readPoints(file, Map.of("id-column", "id"), 100)).hasSize(2));
  }

  @Test
  @ExpectedToFail("a comment after the last field equals an id with a number sign")
  void dropsACommentAfterAnId() {
    allowRefusal(() ->
        assertThat(readEdges(createFile("src,dst\na,b # note\n"), RowShape.EDGE, Map.of(), 100))
            .containsExactly("a|b"));
  }

  @Test
  @ExpectedToFail("the first id of a vertex list equals the header that --header states")
  void keepsTheFirstVertexAlthoughTheEdgesHaveAHeader() {
    ReadOptions options =
        ReadOptions.parseSideInput("vertices", Map.of(), Map.of("header", "true"));

    allowRefusal(() ->
        assertThat(readEdges(List.of(createFile("ann\nbob\n")), RowShape.VERTEX, options, 100))
            .containsExactly("ann", "bob"));
  }

  @Test
  @ExpectedToFail("a header in a short shard equals an edge, which --header false states")
  void skipsTheHeaderOfAShortShardDespiteTheOption() {
    List<InputFile> files =
        List.of(
            createFile("a", "ann,bob\nbob,eve\n".getBytes(UTF_8)),
            createFile("b", "citing,cited\neve,ann\n".getBytes(UTF_8)));

    allowRefusal(() ->
        assertThat(
                readEdges(files, RowShape.EDGE, ReadOptions.parse(Map.of("header", "false")), 100))
            .hasSize(3));
  }

  @Test
  @ExpectedToFail("a first edge whose ids do not recur equals a header, so it needs --header")
  void readsAFirstEdgeThatLooksLikeAHeader() {
    assertThat(readEdges(createFile("ann,bob\neve,joe\n"), RowShape.EDGE, Map.of(), 100))
        .containsExactly("ann|bob", "eve|joe");
  }

  @Test
  @ExpectedToFail("a first edge whose id starts with a number sign and a blank equals a comment")
  void keepsAFirstEdgeThatLooksLikeAComment() {
    InputFile file = createFile("# of links,a\na,b\n");

    allowRefusal(() ->
        assertThat(readEdges(file, RowShape.EDGE, Map.of("header", "false"), 100)).hasSize(2));
  }

  @Test
  @ExpectedToFail("a missing point with one coordinate equals a blank line")
  void keepsTheRowOfAMissingPointThatLooksLikeABlankLine() {
    allowRefusal(
        () -> assertThat(readPoints(createFile("x\n0.5\n\n1.5\n"), Map.of(), 100)).hasSize(3));
  }

  @Test
  @ExpectedToFail("the two lines equal one field of Spark that spans them")
  void readsAFinalBackslashAboveACommentWithAQuote() {
    InputFile file = createFile("src,dst\na,\"C:\\\"\n# disks of 3.5\"\na,b\n");

    assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).hasSize(2);
  }

  @Test
  @ExpectedToFail("a row with only an id equals a comment that a spreadsheet has padded")
  void keepsTheRowOfAMissingPointThatLooksLikeAPaddedComment() {
    InputFile file = createFile("title,x,y\na,0.5,1.5\n# of links,,\nb,2.5,3.5\n");

    allowRefusal(() -> assertThat(readPoints(file, Map.of("columns", "x,y"), 100)).hasSize(3));
  }

  @Test
  @ExpectedToFail("unfamiliar names above another comment equal prose above a header of numbers")
  void keepsTheFirstRowBelowUnfamiliarCommentedNames() {
    InputFile file = createFile("# parent child\n# crawled on Monday\n5\t6\n6\t7\n");

    allowRefusal(
        () -> assertThat(readEdges(file, RowShape.EDGE, Map.of("header", "true"), 100)).hasSize(2));
  }

  @Test
  void takesNoNamesFromALastNoteWithAnUnknownLabel() {
    InputFile file = createFile("# Joined on: dst, src\n5\t6\n6\t7\n");

    allowRefusal(() ->
        assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).containsExactly("5|6", "6|7"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Columns:\tdst\tsrc",
        "# Columns = dst src",
        "# Columns: target page, source page\n# crawled on Monday"
      })
  void readsTheNamesAfterAKnownLabel(String comments) {
    InputFile file = createFile(comments + "\n5\t6\n6\t7\n");

    assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).containsExactly("6|5", "7|6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Joined on dst, then on src",
        "# by dst, then src",
        "# dst ascending, src descending"
      })
  void takesNoNamesFromANoteWithEqualWordCounts(String comment) {
    InputFile file = createFile(comment + "\n5\t6\n6\t7\n");

    allowRefusal(() ->
        assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).containsExactly("5|6", "6|7"));
  }

  @Test
  void doesNotIgnoreTheNamesAfterALabelWithPunctuation() {
    InputFile file = createFile("# Columns (TSV): dst src\n5\t6\n6\t7\n");

    allowRefusal(() ->
        assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).containsExactly("6|5", "7|6"));
  }

  @Test
  void rejectsALastCommentThatReversesAnEarlierHeader() {
    InputFile file = createFile("# Columns: source target\n# dst src\n5\t6\n6\t7\n");

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
        .hasMessageContaining("different orders");
  }

  @Test
  @ExpectedToFail("Prose with one word for each column looks like a second header.")
  void readsACommentedHeaderBelowProseWithItsNames() {
    InputFile file = createFile("# src -> dst\n# src dst weight\n5\t6\t1\n6\t7\t1\n");

    assertThat(readEdges(file, RowShape.EDGE, Map.of("columns", "src,dst"), 100))
        .containsExactly("5|6", "6|7");
  }

  /** An error that names the ambiguity is as right as the intended meaning. */
  private static void allowRefusal(Runnable assertion) {
    try {
      assertion.run();
    } catch (StaggerException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
    }
  }
}
