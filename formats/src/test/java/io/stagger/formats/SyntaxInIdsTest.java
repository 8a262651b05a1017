package io.stagger.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.RowShape;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The syntax of a list, a call or another text format never becomes a vertex. */
class SyntaxInIdsTest {
  private static final Map<String, String> ADJACENCY = Map.of("adjacency-list", "true");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(@, [4, 8, 12, 13, 14, 15, 16, 17, 18])",
        "(@,CompactBuffer(4, 8, 12))",
        "(@, array([4, 8]))",
        "(@, <pyspark.resultiterable.ResultIterable object at 0x7f3a>)",
        "v@,[v4,v8,v12,v13,v14,v15]",
        "@ -> 4 8 12",
        "v@ -> v4 v8 v12",
        "@ : 4 8",
        "@ 4:0.5 8:0.5",
        "v@ v4:1 v8:2",
        "@:4,8,12"
      })
  void anAdjacencyListWithSyntaxIsRefused(String row) {
    assertThatThrownBy(() -> readEdges("input", repeatRow(row), ADJACENCY))
        .hasMessageContaining("plain id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(@, np.int64(7))", "(np.int64(@), 7)", "v@,np.str_('v7')", "@\tDecimal('7')"})
  void aCallIsNoId(String row) {
    assertThatThrownBy(() -> readEdges("input", repeatRow(row), Map.of("header", "false")))
        .hasMessageContaining("plain id");
  }

  @Test
  void callsOfSeveralNumPyTypesAreNoIds() {
    String text = repeatRow("@\tnp.int32(7)\n@\tnp.int64(8)\n@\tnp.uint8(9)");

    assertThatThrownBy(() -> readEdges("input", text, Map.of("header", "false")))
        .hasMessageContaining("plain id");
  }

  @Test
  void aCallIsNoIdInJsonLines() {
    String text = repeatRow("{\"src\": @, \"dst\": \"np.int64(7)\"}");

    assertThatThrownBy(() -> readEdges("a.jsonl", text, Map.of())).hasMessageContaining("plain id");
    assertThat(readEdges("a.jsonl", text, Map.of("ids", "string"))).contains("1|np.int64(7)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Mercury_(planet)@\tMars_(god)",
        "main@()\tvalueOf(int)",
        "10.0.0.@:80\t10.0.0.7:443",
        "10.0.0.@\t10.0.1.7:443",
        "ls@(1)\tHeat_(1995)",
        "@\tmovie:7",
        "@\tHeat (1995)"
      })
  void idsWithPunctuationAreRead(String row) {
    assertThat(readEdges("input", repeatRow(row), Map.of("header", "false"))).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(@, [4, 8, 12])", "('v@', ['v4', 'v8'])"})
  void aTupleWithAListGetsNoAdviceThatFails(String row) {
    for (Map<String, String> options : List.of(Map.<String, String>of(), ADJACENCY)) {
      assertThatThrownBy(() -> readEdges("input", repeatRow(row), options))
          .hasMessageContaining("a tuple with a list")
          .hasMessageNotContaining("--");
    }
  }

  @Test
  void theAttributesOfNetworkXAreNamed() {
    String text = repeatRow("@ 7 {'weight': 3}");

    assertThatThrownBy(() ->
            TestFiles.readEdges(
                TestFiles.createFile(text), RowShape.WEIGHTED_EDGE, Map.of("weighted", "true"), 50))
        .hasMessageContaining("write_weighted_edgelist")
        .hasMessageNotContaining("--columns");
    assertThat(readEdges("input", text, Map.of("columns", "1,2"))).hasSize(20).contains("1|7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\\\N", "NaT", "(null)", "<null>", "[NULL]"})
  void aMissingValueMarkerIsABadRow(String marker) {
    String text = "src,dst\n" + repeatRow("v@,v1") + "v1," + marker + "\n";

    assertThatThrownBy(() -> readEdges("input", text, Map.of())).hasMessageContaining(marker);
    assertThat(readEdges("input", text, Map.of("max-bad-rows", "1"))).hasSize(20);
  }

  @Test
  void anLglFileIsRefused() {
    String text = "# 100\n" + repeatRow("@ 5").repeat(3) + "# 200\n5 5\n8 2\n";

    for (Map<String, String> options : List.of(Map.<String, String>of(), ADJACENCY)) {
      assertThatThrownBy(() -> readEdges("input", text, options)).hasMessageContaining("LGL");
      assertThatThrownBy(() -> readEdges("star.lgl", "# 1\n7 7\n10 6\n", options))
          .hasMessageContaining("LGL");
    }
    assertThat(readEdges("input", text, Map.of("comments", "true"))).hasSize(62);
    assertThat(readEdges("input", "# edges\n5 6\n# edges\n6 7\n", Map.of())).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"string,string", "String,Nullable(String)", "varchar(20),text"})
  void aRowOfTypeNamesIsNoEdge(String types) {
    String text = "src,dst\n" + types + "\nash,elm\nelm,fir\n";

    for (Map<String, String> options :
        List.of(Map.<String, String>of(), Map.of("header", "true", "max-bad-rows", "1"))) {
      assertThatThrownBy(() -> readEdges("input", text, options))
          .hasMessageContainingAll("looks like a header too", "--ids string");
    }
    assertThat(readEdges("input", text, Map.of("ids", "string"))).hasSize(3);
    assertThat(readEdges("input", "# " + text, Map.of("header", "false"))).hasSize(3);
  }

  @Test
  void aRowOfTypeNamesIsNoEdgeIfAnIdHasSuchAName() {
    String text = "src,dst\ntext,text\nash,text\nelm,fir\n";

    assertThatThrownBy(() -> readEdges("input", text, Map.of()))
        .hasMessageContaining("looks like a header too");
  }

  @Test
  void aTypeNameThatRecursIsAnId() {
    String text = "src,dst\nString,Object\nThread,Object\n";

    assertThat(readEdges("input", text, Map.of())).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"@ 7", "v@ v7"})
  void commentsAroundEdgesAreNoLglSections(String row) {
    String text = "# edges\n" + repeatRow(row) + "# end\n";

    assertThat(readEdges("input", text, Map.of("header", "false"))).hasSize(20);
    assertThatThrownBy(
            () -> readEdges("input", "# ann\n" + repeatRow("v@ 5") + "# bob\nv1 2\n", Map.of()))
        .hasMessageContaining("LGL");
  }

  @Test
  void aRowOfTypeNamesInALaterFileIsNoEdge() {
    var files =
        List.of(
            TestFiles.createFile("a", "src,dst\nash,elm\nelm,fir\n".getBytes(UTF_8)),
            TestFiles.createFile("b", "src,dst\nString,String\nfir,ash\n".getBytes(UTF_8)));

    assertThatThrownBy(() -> TestFiles.readEdges(files, RowShape.EDGE, ReadOptions.DEFAULT, 50))
        .hasMessageContaining("b: the second row");
  }

  @ParameterizedTest
  @ValueSource(strings = {"@", "\"v@\""})
  void aBooleanOfJsonIsNoId(String id) {
    String text =
        repeatRow("{\"src\": %s, \"dst\": %1$s}".formatted(id)) + "{\"src\": 1, \"dst\": false}\n";

    assertThatThrownBy(() -> readEdges("a.jsonl", text, Map.of()))
        .hasMessageContaining("column 'dst' is false");
  }

  @Test
  void aWeightOfJsonMayBeInQuotes() {
    String text =
        "{\"src\": 1, \"dst\": 2, \"w\": \"0.5\"}\n{\"src\": 2, \"dst\": 3, \"w\": \"7f\"}\n";
    var file = TestFiles.createFile("a.jsonl", text.getBytes(UTF_8));

    assertThat(TestFiles.readEdges(file, RowShape.WEIGHTED_EDGE, Map.of("max-bad-rows", "1"), 50))
        .containsExactly("1|2|0.5");
  }

  @Test
  void anArrayThatSpansLinesIsNamed() {
    var file = TestFiles.createFile("id,emb\n" + repeatRow("@,\"[1.5 2.5  3.5\n 4.5 5.5 ]\""));

    for (var options : List.of(Map.of("id-column", "id"), Map.of("columns", "emb"))) {
      assertThatThrownBy(() -> TestFiles.readPoints(file, options, 50))
          .hasMessageContainingAll("spans lines", "tolist");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "aaaa@.org\tmail.example.com|web.net|x-y.de",
        "aaaa@.org\tmail.example.com web.net",
        "http://a.org/@\thttps://b.net/x/y http://c.de",
        "ann@\tbob,eve,joe",
        "ann@\tbob;eve_x"
      })
  void aListOfIdsThatDifferInLettersIsNoId(String row) {
    assertThatThrownBy(() -> readEdges("input", "src\tdst\n" + repeatRow(row), Map.of()))
        .hasMessageContaining("--target-separator");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ann@\tParis,Texas",
        "ann@\tThe Matrix",
        "a@.org\tMr. Smith",
        "http://a.org/@\thttp://b.org/x,y"
      })
  void anIdMayHaveASeparator(String row) {
    assertThat(readEdges("input", "src\tdst\n" + repeatRow(row), Map.of())).hasSize(20);
  }

  @Test
  @ExpectedToFail("a pair of words is read as one id, like Paris,Texas")
  void aListOfTwoWordsIsNoId() {
    String text = "src\tdst\n" + repeatRow("ann@\tbob,eve");

    assertThatThrownBy(() -> readEdges("input", text, Map.of()))
        .hasMessageContaining("--target-separator");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-"})
  void anLglFileWithWordSourcesIsRefused(String sign) {
    String text = "# ann\n" + repeatRow(sign + "@ 5") + "# bob\n" + sign + "1 2\n";

    assertThatThrownBy(() -> readEdges("input", text, Map.of())).hasMessageContaining("LGL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"@\t5", "@,5", "v@,5", "@;5"})
  void sectionsOfEdgesWithoutSpacesAreNoLgl(String row) {
    String text = "# part1\n" + repeatRow(row) + "# part2\n" + repeatRow(row);

    assertThat(readEdges("input", text, Map.of())).hasSize(40);
  }

  @Test
  void theWeightOfAnAddressIsNoPartOfItsId() {
    String text = repeatRow("10.0.0.@ 10.0.0.2:5 10.0.0.3:1");

    assertThatThrownBy(() -> readEdges("input", text, ADJACENCY)).hasMessageContaining("plain id");
  }

  /** Returns 20 lines, in which {@code @} is the number of the line. */
  private static String repeatRow(String row) {
    return IntStream.rangeClosed(1, 20)
        .mapToObj(index -> row.replace("@", Integer.toString(index)) + "\n")
        .collect(Collectors.joining());
  }

  private static List<String> readEdges(String name, String text, Map<String, String> options) {
    return TestFiles.readEdges(
        TestFiles.createFile(name, text.getBytes(UTF_8)), RowShape.EDGE, options, 50);
  }
}
