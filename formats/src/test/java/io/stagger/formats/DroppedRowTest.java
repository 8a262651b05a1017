package io.stagger.formats;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that resemble a blank line or a comment. */
class DroppedRowTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "x,y\n0.5,1.5\n,\n\n2.5,3.5\n",
        "x y z\n0.5 1.5 2.5\n  \n3.5 4.5 5.5\n",
        "[0.5, 1.5]\n[]\n[2.5, 3.5]\n",
        "x\ty\r\n\t\r\n0.5\t1.5\r\n",
        "x\n0.5\n\"\"\n1.5\n",
        "a,b,c,d\n0.5,1.5,2.5,3.5\n\"\"\n4.5,5.5,6.5,7.5\n",
        "a,b,c,d\n0.5,1.5,2.5,3.5\n,,\n4.5,5.5,6.5,7.5\n"
      })
  void rejectsAnEmptyRowThatWouldShiftLabels(String text) {
    for (int splitBytes : new int[] {1, 5, 100}) {
      assertThatThrownBy(() -> readPoints(createFile(text), Map.of(), splitBytes))
          .hasMessageContaining("the row has no values");
    }
  }

  @Test
  void skipsEmptyRowsThatShiftNoLabel() {
    for (int splitBytes : new int[] {1, 5, 100}) {
      assertThat(readPoints(createFile(",\nx,y\n0.5,1.5\n\n2.5,3.5\n,\n,\n"), Map.of(), splitBytes))
          .hasSize(2);
      assertThat(
              readPoints(
                  createFile("id,x\na,1.5\n,\nb,3.5\n"), Map.of("id-column", "id"), splitBytes))
          .hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "title,x\nHome,0.5\n# Intro,1.5\n",
        "## Intro,1.5\nHome,0.5\n",
        "title,x\n,0.5\n#-1,1.5\n"
      })
  void rejectsACommentThatHasAPointsColumns(String text) {
    assertThatThrownBy(() -> readPoints(createFile(text), Map.of("columns", "2"), 100))
        .hasMessageContaining("may start a comment or a row");
    assertThat(readPoints(createFile(text), Map.of("columns", "2", "comments", "false"), 100))
        .hasSize(2);
  }

  @Test
  void rejectsACommentThatHasAnEdgesColumns() {
    InputFile file = createFile("src,dst\n# of links,a\na,b\n");

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
        .hasMessageContaining("may start a comment or a row");
  }

  @Test
  void rejectsACommentThatHasAnEdgesColumnsAndAMissingNumber() {
    InputFile file = createFile("src,dst,clicks\na,b,1\n# of links,a,\n");

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of("columns", "src,dst"), 100))
        .hasMessageContaining("may start a comment or a row");
  }

  @Test
  void rejectsAPreambleLineThatHasAPointsColumns() {
    InputFile file = createFile("% change,1.5\nHome,0.5\n");

    assertThatThrownBy(() -> readPoints(file, Map.of("columns", "2"), 100))
        .hasMessageContaining("may start a comment or a row");
    assertThat(readPoints(file, Map.of("columns", "2", "comments", "false"), 100)).hasSize(2);
  }

  @Test
  void rejectsAPreambleLineThatEqualsAWordVector() {
    InputFile file = createFile("% 1.5 2.5\nthe 0.5 3.5\nof 4.5 1.5\n");

    assertThatThrownBy(() -> readPoints(file, Map.of("id-column", "1"), 100))
        .hasMessageContaining("may start a comment or a row");
  }

  @Test
  void rejectsAStatedHeaderBelowACommentedOne() {
    InputFile file = createFile("# src\tdst\nann\tbob\neve\tjoe\n");

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of("header", "true"), 100))
        .hasMessageContaining("looks like data");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("column-names", "src,dst"), 100)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"#NV", "#N/D", "#¡DIV/0!", "#ЗНАЧ!", "########"})
  void rejectsALocalizedSpreadsheetError(String cell) {
    InputFile file = createFile("x,y\n" + "0.5,1.5\n".repeat(40) + cell + ",2.5\n");

    assertThatThrownBy(() -> readPoints(file, Map.of(), 100))
        .hasMessageContaining("may start a comment or a row");
  }

  @Test
  void rejectsASpaceDelimitedShardOfOnlyMissingPoints() {
    byte[] points = "0.5 1.5 2.5\n3.5 4.5 5.5\n".getBytes(StandardCharsets.UTF_8);
    byte[] missing = "  \n".getBytes(StandardCharsets.UTF_8);
    var files = List.of(createFile("a", points), createFile("b", missing), createFile("c", points));

    assertThatThrownBy(() -> readPoints(files, Map.of(), 100))
        .hasMessageContaining("the row has no values");
  }

  @Test
  void skipsABlankLineWithFewerTabsThanARow() {
    assertThat(readPoints(createFile("0.5\t1.5\t2.5\n\t\n3.5\t4.5\t5.5\n"), Map.of(), 100))
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " & ",
      value = {"(5, 6) & ()", "[5, 6] & []", "5,6 & ,", "5;6 & ;", "5|6 & |"})
  void treatsAShardOfEmptyRowsLikeEmptyRowsOfOneFile(String row, String emptyRow) {
    InputFile first = createShard("a", (row + "\n").repeat(2));
    InputFile empty = createShard("b", emptyRow + "\n");
    InputFile last = createShard("c", row.replace('5', '7') + "\n");

    assertThat(readEdges(List.of(first, empty, last), RowShape.EDGE, ReadOptions.DEFAULT, 100))
        .hasSize(3);
    assertThat(readPoints(List.of(first, empty), Map.of(), 100)).hasSize(2);
    assertThatThrownBy(() -> readPoints(List.of(first, empty, last), Map.of(), 100))
        .hasMessageContaining("the row has no values");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-", ".", "()"})
  void doesNotSkipPunctuationAsAHeader(String text) {
    var points = List.of(createShard("a", "0.5\t1.5\n2.5\t3.5\n"), createShard("b", text + "\n"));

    assertThatThrownBy(() -> readPoints(points, Map.of(), 100))
        .hasMessageContaining("must be a finite float32 number");
    assertThatThrownBy(
            () -> readEdges(createFile(text + "\nann\nbob\n"), RowShape.VERTEX, Map.of(), 100))
        .hasMessageContaining("may be a header or data");
  }

  @ParameterizedTest
  @ValueSource(strings = {"# crawled on Monday\n", "# generated today\n", "# to Ann, from Bob\n"})
  void findsACommentedHeaderAboveOtherComments(String note) {
    Map<String, String> header = Map.of("header", "true");

    assertThat(readText("# src dst\n" + note + "5\t6\n6\t7\n", header))
        .containsExactly("5|6", "6|7");
    assertThatThrownBy(() -> readText("# src dst\n" + note + "ann\tbob\neve\tjoe\n", header))
        .hasMessageContaining("looks like data");
    assertThat(readText("# src dst\n" + note + "src\tdst\nann\tbob\n", header))
        .containsExactly("ann|bob");
    assertThat(readPoints(createFile("# x y z\n" + note + ".5 1.5 2.5\n".repeat(2)), header, 100))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"# dst src", "# ToNodeId\tFromNodeId", "# dstaddr,srcaddr"})
  void ordersColumnsByACommentedHeaderAboveOtherComments(String header) {
    assertThat(readText(header + "\n# generated today\n5\t6\n", Map.of())).containsExactly("6|5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Sorted by: dst, src\n",
        "# sorted by dst, src\n",
        "# Index: dst src\n",
        "# Primary key: dst, src\n",
        "# sort=dst,src\n",
        "# Sorted ascending by: dst, src\n",
        "# Sort columns: dst, src\n"
      })
  void takesNoNamesFromACommentAboutTheOrderOfRows(String note) {
    for (String other : List.of("", "# page\tlink\n", "# Crawled on Monday\n", "# src dst\n")) {
      assertThat(readText(note + other + "5\t6\n", Map.of())).containsExactly("5|6");
      assertThat(readText(other + note + "5\t6\n", Map.of())).containsExactly("5|6");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Joined on: dst, src\n# Crawled on Monday\n",
        "# Edges: dst src\n# page link\n",
        "# Joined on: dst, src\n",
        "# Join columns: dst, src\n",
        "# Edge index: dst, src\n",
        "# Sorted by columns: dst, src\n",
        "# Edges grouped by key: dst src\n",
        "# join_key: dst, src\n",
        "# Column keys: dst, src\n",
        "# Key columns: dst, src\n# Crawled on Monday\n",
        "# Deduplicated on: dst, src\n# Sorted by crawl time\n",
        "# dst src\n# page\tlink\n"
      })
  void rejectsAnUncertainCommentThatWouldReverseEdges(String comments) {
    String text = comments + "5\t6\n6\t7\n";

    assertThatThrownBy(() -> readText(text, Map.of()))
        .hasMessageContaining("may name the columns [dst, src] or be a note");
    assertThat(readText(text, Map.of("columns", "1,2"))).containsExactly("5|6", "6|7");
    assertThat(readText(text, Map.of("columns", "src,dst"))).containsExactly("6|5", "7|6");
    assertThat(readText(text, Map.of("header", "false"))).containsExactly("5|6", "6|7");
    assertThat(readText(comments + "from\tto\n5\t6\n6\t7\n7\t5\n", Map.of())).startsWith("5|6");
  }

  @Test
  void acceptsALabelledCommentThatIsCertainOrKeepsTheOrder() {
    assertThat(readText("# Columns: dst, src\n# generated today\n5\t6\n", Map.of()))
        .containsExactly("6|5");
    assertThat(readText("# Edges: src dst\n# page\tlink\n5\t6\n", Map.of())).containsExactly("5|6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Joined on dst, src",
        "# joined:dst,src",
        "# Trié (décroissant) par : dst, src",
        "# dst, src are unique"
      })
  void rejectsProseAroundNamesThatWouldReverseEdges(String note) {
    assertThatThrownBy(() -> readText(note + "\n5,6\n", Map.of()))
        .hasMessageContaining("or be a note");
    assertThat(readText(note + "\n5,6\n", Map.of("header", "false"))).containsExactly("5|6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Each line: dst, src",
        "% File format: dst src",
        "# The columns are: dst, src",
        "# Column names: dst, src",
        "#Fields: dst src",
        "# columns=dst,src",
        "# col1=dst, col2=src",
        "# target page, source page",
        "# ['dst', 'src']",
        "# Joined on: source, target\n# dst src",
        "# dst src\n# Edges: dst src"
      })
  void ordersColumnsByACommentThatDeclaresThem(String header) {
    assertThat(readText(header + "\n5,6\n", Map.of())).containsExactly("6|5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Columns: dst, src\nSimigo report\t\n\t\n",
        "# dst src\nSimigo report\n",
        "# Edges: dst, src\nSimigo report\n",
        "# Columns: target page, source page\nSimigo report\n",
        "# dst src\nSource data\n",
        "# Columns: dst, src\nA B\n",
        "# dst src\nQ1 Q2\n",
        "# dst src\nID Name\n",
        "# dst src\nReport\tJanuary\n",
        "Simigo report\t\n\t\n# Columns: dst, src\n"
      })
  void rejectsATitleThatWouldHideAReversedCommentHeader(String prefix) {
    String text = prefix + "5\t6\n6\t7\n";

    assertThatThrownBy(() -> readText(text, Map.of()))
        .hasMessageContaining("may be a header or a title");
    assertThat(readText(text, Map.of("columns", "2,1"))).containsExactly("6|5", "7|6");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " & ",
      value = {
        "# src dst & Simigo report & 5|6",
        "# Target graph & page link & 5|6",
        "# src dst & A B & 5|6",
        "# Joined on: dst, src & citing cited & 5|6",
        "# Joined on: dst, src & source target & 5|6",
        "# Columns: dst, src & target source & 6|5"
      })
  void readsAHeaderThatHidesNoColumnOrder(String comment, String header, String expectedEdge) {
    assertThat(readText(comment + "\n" + header + "\n5\t6\n", Map.of()))
        .containsExactly(expectedEdge);
  }

  @ParameterizedTest
  @ValueSource(strings = {"% dst,src\n", "% note\n\n% Columns: dst, src\n", "%dst,src\n"})
  void rejectsATitleAboveAReversedHeaderWithAPercentSign(String comments) {
    String text = "Simigo,report\n" + comments + "5,6\n6,7\n7,8\n8,5\n";

    for (var options :
        List.of(Map.of("max-bad-rows", "9"), Map.of("ids", "string", "header", "true"))) {
      assertThatThrownBy(() -> readText(text, options))
          .hasMessageContaining("may be a header or a title");
    }
  }

  @Test
  void rejectsANoteThatWouldMoveAnUnfamiliarWeightColumn() {
    InputFile file = createFile("# Unique on: cost, src, dst\n5,6,7\n6,7,9\n");

    assertThatThrownBy(() -> readEdges(file, RowShape.WEIGHTED_EDGE, Map.of(), 100))
        .hasMessageContaining("or be a note");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " & ",
      value = {
        "% src dst & % dst src & src,dst",
        "# src dst & # Joined on: DST, SRC & Src,Dst",
        "# page link & # Joined on: link, page & page,link"
      })
  void rejectsSelectedNamesThatTwoCommentsListInDifferentOrders(
      String first, String second, String columns) {
    String text = first + "\n" + second + "\n5\t6\n";

    assertThatThrownBy(() -> readText(text, Map.of("columns", columns)))
        .hasMessageContaining("in different orders");
    assertThatThrownBy(() -> readPoints(createFile(text), Map.of("columns", columns), 100))
        .hasMessageContaining("in different orders");
    assertThat(readText(text, Map.of("columns", "1,2", "header", "false"))).containsExactly("5|6");
  }

  @Test
  void rejectsANoteThatWouldHideAReversedHeader() {
    assertThatThrownBy(() -> readText("# target source\n# Joined on: src, dst\n5,6\n", Map.of()))
        .hasMessageContaining("in different orders");
    assertThat(readText("# Joined on: dst, src\n# source target\n5,6\n", Map.of()))
        .containsExactly("5|6");
  }

  @Test
  void rejectsANoteThatWouldReorderTheNamesOfAnOptionOrTheSchema() {
    String text = "# Joined on: link, page\n7\t8\n";
    var files = List.of(createShard("a", "# page link\n5\t6\n6\t7\n"), createShard("b", text));

    assertThatThrownBy(() -> readText(text, Map.of("column-names", "page,link")))
        .hasMessageContaining("or be a note");
    assertThatThrownBy(() -> readEdges(files, RowShape.EDGE, ReadOptions.DEFAULT, 100))
        .hasMessageContaining("or be a note");
    var reversed =
        List.of(createShard("a", text + "8\t9\n"), createShard("b", "# page link\n5\t6\n"));
    assertThatThrownBy(() -> readPoints(reversed, Map.of("columns", "1,2"), 100))
        .hasMessageContaining("a: a comment may name the columns");
    assertThat(
            readEdges(files, RowShape.EDGE, ReadOptions.parse(Map.of("columns", "page,link")), 100))
        .containsExactly("5|6", "6|7", "8|7");
    assertThat(readText(text, Map.of("column-names", "page,link", "header", "false")))
        .containsExactly("7|8");
    assertThat(readText(text, Map.of("column-names", "link,page"))).containsExactly("7|8");
  }

  @ParameterizedTest
  @CsvSource({"1,0", "40,0", "0,40", "40,40"})
  void readsAShardWithOneTupleAmongEmptyOnes(int leadingCount, int trailingCount) {
    var files =
        List.of(
            createShard("a", "(5, 6)\n(6, 7)\n"),
            createShard(
                "b", "()\n".repeat(leadingCount) + "(7, 8)\n" + "()\n".repeat(trailingCount)));

    assertThat(readEdges(files, RowShape.EDGE, ReadOptions.DEFAULT, 50))
        .containsExactly("5|6", "6|7", "7|8");
    if (leadingCount > 0) {
      assertThatThrownBy(() -> readPoints(files, Map.of(), 50))
          .hasMessageContaining("the row has no values");
    }
  }

  @Test
  void readsATupleAfterMoreEmptyOnesThanTheSampleHolds() {
    InputFile first = createShard("a", "(5, 6)\n(6, 7)\n");
    InputFile second = createShard("b", "()\n".repeat(50_000) + "(7, 8)\n");

    assertThat(readEdges(List.of(first, second), RowShape.EDGE, ReadOptions.DEFAULT, 1 << 20))
        .hasSize(3);
  }

  @Test
  void selectsColumnsByTheNamesOfAnyLeadingComment() {
    Map<String, String> columns = Map.of("columns", "child,parent");

    assertThat(readText("# src dst\n# parent child\n5\t6\n", columns)).containsExactly("6|5");
    assertThat(readText("# parent child\n# child graph\n5\t6\n", columns)).containsExactly("6|5");
    assertThat(readText("# parent child\n# generated today\n5\t6\n", columns))
        .containsExactly("6|5");
  }

  @Test
  void takesNoNamesFromProseAboveOtherComments() {
    assertThat(readText("# to Ann, from Bob\n# crawled on Monday\n5,6\n", Map.of()))
        .containsExactly("5|6");
    assertThat(readText("# my graph\n# crawled on Monday\n0,1\n5,6\n", Map.of("header", "true")))
        .containsExactly("5|6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"# src dst\n", "# src dst\n# crawled on Monday\n"})
  void skipsAStatedHeaderAboveNumbersBelowACommentedOne(String comments) {
    assertThat(readText(comments + "payer\tpayee\n5\t6\n6\t7\n", Map.of("header", "true")))
        .containsExactly("5|6", "6|7");
  }

  @Test
  void skipsAPreambleWithANumberWhereTheRowsHaveWords() {
    assertThat(readText("% 200\nann bob\nbob ann\n", Map.of("header", "false")))
        .containsExactly("ann|bob", "bob|ann");
    assertThatThrownBy(() -> readText("% 200\nann 17\nbob ann\n", Map.of("header", "false")))
        .hasMessageContaining("may start a comment or a row");
  }

  @Test
  void rejectsACommentThatEqualsAWordVector() {
    InputFile file = createFile("the 0.5 3.5\n## 1.5 2.5\nof 4.5 1.5\n");

    assertThatThrownBy(() -> readPoints(file, Map.of("id-column", "1"), 100))
        .hasMessageContaining("may start a comment or a row");
  }

  @Test
  void skipsTheLeadingCommentsOfConcatenatedFiles() {
    InputFile file = createFile("# crawled on Monday, by host\n# src,dst\na,b\n# note\n".repeat(2));

    assertThat(readEdges(file, RowShape.EDGE, Map.of("header", "false"), 5))
        .containsExactly("a|b", "a|b");
  }

  private static List<String> readText(String text, Map<String, String> options) {
    return readEdges(createFile(text), RowShape.EDGE, options, 100);
  }

  private static InputFile createShard(String name, String text) {
    return createFile(name, text.getBytes(StandardCharsets.UTF_8));
  }
}
