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

/**
 * Files with two meanings. Where one is ordinary, the reader applies the rule of docs/formats.md,
 * and otherwise it names the cause. journal/identical-bytes-two-meanings.md has the pairs.
 */
class AmbiguousInputTest {
  private static final Map<String, String> WITH_HEADER = Map.of("header", "true");
  private static final Map<String, String> WITHOUT_HEADER = Map.of("header", "false");

  @Test
  void readsAHeaderThatLooksLikeDataAsAnEdge() {
    InputFile file = createFile("0\t1\n0\t2\n1\t2\n");

    assertThat(readEdges(file, RowShape.EDGE, Map.of(), 100)).containsExactly("0|1", "0|2", "1|2");
    assertThat(readEdges(file, RowShape.EDGE, WITH_HEADER, 100)).containsExactly("0|2", "1|2");
  }

  @Test
  void readsAnIdThatLooksLikeACoordinateAsOne() {
    InputFile file = createFile("17,20,31\n4,22,9\n25,20,9\n11,3,14\n");

    assertThat(readPoints(file, Map.of(), 100)).startsWith("[17.0, 20.0, 31.0]");
    assertThat(readPoints(file, Map.of("id-column", "1"), 100)).startsWith("17[20.0, 31.0]");
  }

  @Test
  void readsARowOfTotalsAsAPoint() {
    InputFile file = createFile("id,x\na,0.5\nb,1.5\nTotal,2.0\n");

    assertThat(readPoints(file, Map.of("id-column", "id"), 100))
        .containsExactly("a[0.5]", "b[1.5]", "Total[2.0]");
  }

  @Test
  void readsANumberSignAfterAnIdAsPartOfIt() {
    assertThat(readEdges(createFile("src,dst\na,b # note\n"), RowShape.EDGE, Map.of(), 100))
        .containsExactly("a|b # note");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void doesNotApplyTheHeaderOptionOfTheEdgesToAVertexList(String mainValue) {
    List<InputFile> files = List.of(createFile("ann\nbob\n"));
    Map<String, String> mainOptions = Map.of("header", mainValue);
    ReadOptions unstated = ReadOptions.parseSideInput("vertices", Map.of(), mainOptions);
    ReadOptions stated = ReadOptions.parseSideInput("vertices", WITHOUT_HEADER, mainOptions);

    assertThatThrownBy(() -> readEdges(files, RowShape.VERTEX, unstated, 100))
        .hasMessageContainingAll("may be a header or data", "--file-option vertices.header=false");
    assertThat(readEdges(files, RowShape.VERTEX, stated, 100)).containsExactly("ann", "bob");
  }

  @Test
  void appliesTheHeaderOptionToAShortShardThatCannotContradictIt() {
    List<InputFile> files =
        List.of(
            createFile("a", "ann,bob\nbob,eve\n".getBytes(UTF_8)),
            createFile("b", "citing,cited\neve,ann\n".getBytes(UTF_8)));
    ReadOptions named = ReadOptions.parse(Map.of("column-names", "citing,cited"));

    assertThat(readEdges(files, RowShape.EDGE, ReadOptions.parse(WITHOUT_HEADER), 100))
        .containsExactly("ann|bob", "bob|eve", "citing|cited", "eve|ann");
    assertThat(readEdges(files, RowShape.EDGE, named, 100))
        .containsExactly("ann|bob", "bob|eve", "eve|ann");
  }

  @Test
  void requiresTheHeaderOptionForAFirstEdgeThatLooksLikeAHeader() {
    InputFile file = createFile("ann,bob\neve,joe\n");

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
        .hasMessageContainingAll("may be a header or data", "--header false");
    assertThat(readEdges(file, RowShape.EDGE, WITHOUT_HEADER, 100))
        .containsExactly("ann|bob", "eve|joe");
  }

  @Test
  void skipsAFirstEdgeThatLooksLikeAComment() {
    InputFile file = createFile("# of links,a\na,b\n");
    Map<String, String> withoutComments = Map.of("header", "false", "comments", "false");

    assertThat(readEdges(file, RowShape.EDGE, WITHOUT_HEADER, 100)).containsExactly("a|b");
    assertThat(readEdges(file, RowShape.EDGE, withoutComments, 100))
        .containsExactly("# of links|a", "a|b");
  }

  @Test
  void requiresTheQuotingForAFinalBackslashAboveACommentWithAQuote() {
    InputFile file = createFile("src,dst\na,\"C:\\\"\n# disks of 3.5\"\na,b\n");

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
        .hasMessageContainingAll("a quoted field spans lines", "--quotes double");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("quotes", "double"), 100))
        .containsExactly("a|C:\\", "a|b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"5\t6", "1\t2", "ann\t6"})
  void rejectsAStatedHeaderOfNumbersBelowUnfamiliarCommentedNames(String firstRow) {
    InputFile file = createFile("# parent child\n# crawled on Monday\n" + firstRow + "\n6\t7\n");
    Map<String, String> named = Map.of("column-names", firstRow.replace('\t', ','));

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, WITH_HEADER, 100))
        .hasMessageContainingAll("--header true may mean the comment", "[parent, child]");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("header", "false", "ids", "string"), 100))
        .hasSize(2);
    assertThat(readEdges(file, RowShape.EDGE, named, 100)).containsExactly("6|7");
  }

  @Test
  void skipsAStatedHeaderThatNoCommentCanReplace() {
    for (String prefix : List.of("# crawled on Monday\n0\t1", "# my graph\n# new\nhub\tleaf")) {
      assertThat(readEdges(createFile(prefix + "\n6\t7\n"), RowShape.EDGE, WITH_HEADER, 100))
          .containsExactly("6|7");
    }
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# src -> dst\n# src dst weight",
        "# src dst weight\n# src => dst",
        "# dst <- src\n# src dst weight"
      })
  void readsACommentedHeaderBesideProseWithItsNames(String comments) {
    InputFile file = createFile(comments + "\n5\t6\t1\n6\t7\t1\n");

    assertThat(readEdges(file, RowShape.EDGE, Map.of("columns", "src,dst"), 100))
        .containsExactly("5|6", "6|7");
  }

  @Test
  void readsACommentedHeaderOfRowsWithArrows() {
    InputFile file = createFile("# my links\n# dst <- src\n5 <- 6\n6 <- 7\n");

    assertThat(readEdges(file, RowShape.EDGE, Map.of("columns", "src,dst"), 100))
        .containsExactly("6|5", "7|6");
  }

  @Test
  void readsAOneColumnCsvThatQuotesOnlyAnIdWithAComma() {
    byte[] text = "id\nRome\n\"Paris, Texas\"\nOslo\n".getBytes(UTF_8);

    assertThat(readEdges(createFile("a.csv", text), RowShape.VERTEX, WITH_HEADER, 100))
        .containsExactly("Rome", "Paris, Texas", "Oslo");
    assertThatThrownBy(
            () -> readEdges(createFile("a.txt", text), RowShape.VERTEX, WITH_HEADER, 100))
        .hasMessageContaining("--quotes");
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
