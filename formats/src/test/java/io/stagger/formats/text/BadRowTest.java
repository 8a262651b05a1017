package io.stagger.formats.text;

import static io.stagger.formats.TestFiles.compressGzip;
import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --max-bad-rows} skips only bad rows of text, and they do not affect the other rows. */
class BadRowTest {
  private static final Map<String, String> OPTIONS = Map.of("max-bad-rows", "1000");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"colors\nred,green,blue\nend\"",
        "\"colors\r\nred,green,blue\r\n\"",
        "\"a \"\"b\"\"\nred,green,\"\"blue\"\"\n# end\"\"\"",
        "\"colors\nred,green,a \\\"b\nend\"",
        "\"our \\\"best\\\" page\nred,green,blue\nend\"",
        "\"\\\"best\\\"\nred,green,blue\nend\"",
        "\"5\\\", wide\nred,green,blue\nend\"",
        "\"a \\\"b\\\"\",\"colors\nred,green,blue\nend\""
      })
  void rejectsAQuotedFieldThatSpansLines(String field) throws IOException {
    byte[] text = ("src,dst,anchor\na,b,x\nb,c," + field + "\nc,a,y\n").getBytes(UTF_8);
    Map<String, String> options = Map.of("max-bad-rows", "1000", "columns", "src,dst");

    for (byte[] content : List.of(text, compressGzip(text))) {
      for (int splitBytes = 1; splitBytes <= text.length; splitBytes++) {
        int size = splitBytes;
        assertThatThrownBy(
                () -> readEdges(createFile("part", content), RowShape.EDGE, options, size))
            .hasMessageFindingMatch(
                "part"
                    + formatErrorPattern(
                        3, 21, Arrays.equals(content, text) && size < text.length));
      }
    }
  }

  @Test
  void rejectsAQuotedFieldThatSpansLinesOfPoints() {
    InputFile file = createFile("x,id\n.5,a\n.5,a2\n1.5,\"b\n2.5,c\nd\"\n");

    assertThatThrownBy(() -> readPoints(file, Map.of("max-bad-rows", "9", "id-column", "id"), 9))
        .hasMessageContaining("spans lines");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void rejectsAQuotedFieldThatSpansLinesAndExceedsTheRowLimit(int lineCount) throws IOException {
    String line = "red," + "x".repeat(FileSplit.MAX_ROW_BYTES / 2) + "\n";
    byte[] text =
        ("src,dst\n" + "a,b\n".repeat(40) + "b,\"c\n" + line.repeat(lineCount) + "end\"\n")
            .getBytes(UTF_8);

    for (byte[] content : List.of(text, compressGzip(text))) {
      for (int splitBytes : new int[] {700_000, Integer.MAX_VALUE}) {
        assertThatThrownBy(
                () -> readEdges(createFile("part", content), RowShape.EDGE, OPTIONS, splitBytes))
            .hasMessageFindingMatch(
                "part"
                    + formatErrorPattern(
                        42, 168, Arrays.equals(content, text) && splitBytes < text.length));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"red,green,blue", "red,green,6\\\""})
  void rejectsAQuotedFieldThatSpansLinesAfterItsOnlyEscapedQuote(String line) {
    InputFile file = createFile("src,dst,anchor\na,b,x\nb,c,\"5\\\"\n" + line + "\nend\"\n");
    Map<String, String> options = Map.of("max-bad-rows", "1", "columns", "src,dst");

    for (int splitBytes = 1; splitBytes <= file.size(); splitBytes++) {
      int size = splitBytes;
      assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, options, size))
          .hasMessageFindingMatch(
              formatErrorPattern(3, 21, size < file.size()) + ".*--quotes double");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"end\"", "a,5\""})
  void rejectsAQuotedFieldWhoseSkippedLinesExceedTheRowLimit(String lastLine) {
    String lines = ("x".repeat(1000) + "\nred,green\n").repeat(3000);
    InputFile file =
        createFile("src,dst\n" + "a,b\n".repeat(400) + "b,\"c\n" + lines + lastLine + "\n");
    Map<String, String> options = Map.of("max-bad-rows", "9999", "quotes", "double");

    for (int splitBytes : new int[] {300_000, Integer.MAX_VALUE}) {
      assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, options, splitBytes))
          .hasMessageContaining("a quoted field spans lines");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1"})
  void requiresTheQuotingIfValidRowsAreOneRowOfSpark(String maxBadRowCount) {
    InputFile file = createFile("src,dst\na,b\nd,\"C:\\\"\nb,a\ne,6\"\n");
    Map<String, String> options = Map.of("max-bad-rows", maxBadRowCount);
    Map<String, String> statedOptions = Map.of("max-bad-rows", maxBadRowCount, "quotes", "double");

    for (int splitBytes = 1; splitBytes <= file.size(); splitBytes++) {
      int size = splitBytes;
      assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, options, size))
          .hasMessageContainingAll("a quoted field spans lines", "--quotes double");
      assertThat(readEdges(file, RowShape.EDGE, statedOptions, size))
          .containsExactly("a|b", "d|C:\\", "b|a", "e|6\"");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\",x\"", "\"\"\",\"", "\"D:\\\"", "\"\"", "6\"\ne,a,7\""})
  void readsRowsAfterAFinalBackslashThatAreNoRowOfSpark(String field) {
    InputFile file = createFile("src,dst,anchor\na,b,x\nd,e,\"C:\\\"\ne,a," + field + "\n");

    for (int splitBytes = 1; splitBytes <= file.size(); splitBytes++) {
      assertThat(readEdges(file, RowShape.EDGE, Map.of("columns", "src,dst"), splitBytes))
          .startsWith("a|b", "d|e", "e|a");
    }
  }

  @Test
  void skipsAStrayQuoteBeforeAQuotedFieldThatStartsWithTheDelimiter() {
    InputFile file = createFile("src,dst\na,b\nb,\"c\na,\",x\"\nc,a\n");

    for (int splitBytes = 1; splitBytes <= file.size(); splitBytes++) {
      assertThat(readEdges(file, RowShape.EDGE, OPTIONS, splitBytes))
          .containsExactly("a|b", "a|,x", "c|a");
    }
  }

  @Test
  void matchesQuotesIndependentlyOfTheSplitBoundaries() {
    List<String> lines =
        List.of(
            "a,b",
            "x",
            "a,\"b",
            "a,5\"",
            "x\"",
            "a,\"C:\\\"",
            "a,6\\\"",
            "a,\"b\"",
            "a,\",b\"",
            "# x\"",
            "a,\"");
    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      StringBuilder text = new StringBuilder("src,dst\n" + "a,b\n".repeat(6));
      random.ints(5, 0, lines.size()).forEach(index -> text.append(lines.get(index)).append('\n'));
      InputFile file = createFile(text.toString());

      assertThat(
              IntStream.of(3, 11, 17, 1000)
                  .mapToObj(size ->
                      catchThrowable(() -> readEdges(file, RowShape.EDGE, OPTIONS, size)) == null)
                  .distinct())
          .as("%s", text)
          .hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,5\"", "end\""})
  void rejectsAQuotedFieldWhoseValidLinesExceedTheRowLimit(String lastLine) {
    String lines = "a,b\n".repeat(FileSplit.MAX_ROW_BYTES / 4 + 1);
    InputFile file = createFile("src,dst\nb,\"c\n" + lines + lastLine + "\n");

    for (var options : List.of(OPTIONS, Map.of("max-bad-rows", "2", "quotes", "double"))) {
      for (int splitBytes : new int[] {700_000, Integer.MAX_VALUE}) {
        assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, options, splitBytes))
            .hasMessageFindingMatch(formatErrorPattern(2, 8, splitBytes < file.size()));
      }
    }
  }

  @Test
  void requiresTheQuotingIfValidRowsAboveTheRowLimitAreOneRowOfSpark() {
    int rowCount = FileSplit.MAX_ROW_BYTES / 4 + 1;
    InputFile file = createFile("src,dst\nd,\"C:\\\"\n" + "a,b\n".repeat(rowCount) + "e,6\"\n");

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 700_000))
        .hasMessageContainingAll("a quoted field spans lines", "--quotes double");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("quotes", "double"), 700_000).size())
        .isEqualTo(rowCount + 2);
  }

  @Test
  void rejectsAQuotedFieldThatSpansLinesAndEndsInAValidRow() {
    InputFile file = createFile("src,dst,anchor\na,b,x\nd,e,\"C:\\\"\ne,a,6\"\n");
    Map<String, String> options = Map.of("max-bad-rows", "1", "columns", "src,dst");

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, options, 1000))
        .hasMessageContaining("spans lines");
  }

  @Test
  void skipsAClosingQuoteThatNoEarlierLineOpens() {
    InputFile file = createFile("src,dst\na,b\n5\"\nb,\"c\"\n6\"\n# a,\"note\nc,a\n7\"\n");

    for (int splitBytes = 1; splitBytes <= file.size(); splitBytes++) {
      assertThat(readEdges(file, RowShape.EDGE, OPTIONS, splitBytes))
          .containsExactly("a|b", "b|c", "c|a");
    }
  }

  @Test
  void followsNeitherAClosedFieldWithEscapedQuotesNorAValidRow() {
    InputFile file =
        createFile(
            "src,dst,anchor\na,b,x\nb,c,\"a \\\"b\\\" c\"\nc,d,5\"\nd,e,\"C:\\\"\ne,a,6\"\n");
    Map<String, String> options = Map.of("max-bad-rows", "1", "columns", "src,dst");

    assertThat(readEdges(file, RowShape.EDGE, options, 1000))
        .containsExactly("a|b", "c|d", "d|e", "e|a");
  }

  @Test
  void skipsAQuoteThatNoLaterLineCloses() {
    InputFile file = createFile("src,dst\n\"a,b\nb,c\n\"c\",\"a\"\n\"x,y\na,b\n");

    for (int splitBytes = 1; splitBytes <= file.size(); splitBytes++) {
      assertThat(readEdges(file, RowShape.EDGE, OPTIONS, splitBytes))
          .containsExactly("b|c", "c|a", "a|b");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"007,", ",007", "007,NULL", "007,5,6", "18446744073709551615,", "-5,x"})
  void takesNoIdTypeOrSignFromASkippedRow(String badRow) {
    String lastRow = badRow.startsWith("-") ? "18446744073709551615,5" : "-1,5";
    InputFile file = createFile("src,dst\n5,6\n" + badRow + "\n6,7\n" + lastRow + "\n");

    assertThat(
            EdgeReader.resolveSchema(List.of(file), RowShape.EDGE, null, ReadOptions.parse(OPTIONS))
                .idType())
        .isEqualTo(IdType.INTEGER);
    assertThat(readEdges(file, RowShape.EDGE, OPTIONS, 1000))
        .containsExactly("5|6", "6|7", lastRow.replace(',', '|'));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/1,.5\n", "a/1,.5,\n"})
  void takesNoColumnCountFromLeadingBadRows(String badRow) {
    InputFile file = createFile(badRow.repeat(40) + "b/2,1.5,2.5\n".repeat(100));

    assertThat(readPoints(file, Map.of("max-bad-rows", "1000", "id-column", "1"), 300))
        .hasSize(100)
        .containsOnly("b/2[1.5, 2.5]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1000"})
  void readsRowsThatFillAnUnselectedLastColumn(String maxBadRowCount) {
    InputFile file = createFile("5,6,\n".repeat(40) + "6,7,note\n".repeat(30));

    assertThat(
            readEdges(
                file, RowShape.EDGE, Map.of("max-bad-rows", maxBadRowCount, "columns", "1,2"), 100))
        .hasSize(70);
  }

  @Test
  void ignoresADistortedValueInASkippedRow() {
    InputFile file = createFile("id,x,y\n" + "a,.5,1.5\n".repeat(40) + "b,16777217,x\n");

    assertThat(readPoints(file, Map.of("max-bad-rows", "1", "id-column", "id"), 1000)).hasSize(40);
  }

  /**
   * Only a file with several splits may report {@code byteOffset} instead of {@code lineNumber}.
   */
  private static String formatErrorPattern(
      int lineNumber, int byteOffset, boolean hasSeveralSplits) {
    return ", line (%d%s): a quoted field spans lines"
        .formatted(lineNumber, hasSeveralSplits ? "|at byte offset " + byteOffset : "");
  }
}
