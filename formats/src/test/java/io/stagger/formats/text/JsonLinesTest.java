package io.stagger.formats.text;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.TestFiles;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest {
  private static InputFile createJson(String text) {
    return createFile("a.jsonl", text.replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void matchesKeysInAnyOrder() {
    InputFile file =
        createJson("\uFEFF{'id':'a','v':[1,2.5],'x':{'y':NaN}}\r\n\n{'v':[3,4e1],'id':'b\\u00e9'}");
    assertThat(readPoints(file, Map.of("columns", "v", "id-column", "id"), 5))
        .containsExactly("a[1.0, 2.5]", "bé[3.0, 40.0]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "url,links", "1,2"})
  void aKeyThatAllSampledRowsOmitIsNull(String columns) {
    ReadOptions options =
        ReadOptions.parse(columns.isEmpty() ? Map.of() : Map.of("columns", columns));
    String leaves = "{'url':'z'}\n".repeat(2000);
    String links = "{'url':'a','links':['b','c']}\n";

    for (List<String> shards :
        List.of(
            List.of(links, leaves),
            List.of(leaves, links),
            List.of(leaves + links),
            List.of(leaves, leaves + links))) {
      assertThat(readEdges(createShards(shards), RowShape.EDGE, options, 5000))
          .containsExactly("a|b", "a|c");
    }
  }

  @Test
  void thePositionOfAnIdThatALongerRowShiftsIsRefused() {
    InputFile file = createJson("{'id':'a','v':[1,2]}\n{'tag':'t','id':'b','v':[3,4]}\n");

    assertThatThrownBy(() -> readPoints(file, Map.of("columns", "v", "id-column", "1"), 50))
        .hasMessageContaining("--id-column NAME");
  }

  @Test
  void aMisspelledKeyIsNoOmittedOne() {
    ReadOptions options = ReadOptions.parse(Map.of("columns", "url,links"));
    String misspelled = "{'url':'a','link':['b']}\n";

    for (List<String> shards :
        List.of(List.of(misspelled), List.of("{'url':'b','links':['c']}\n", misspelled))) {
      assertThatThrownBy(() -> readEdges(createShards(shards), RowShape.EDGE, options, 5000))
          .hasMessageContaining("--columns names 'links'");
    }
  }

  @Test
  void anOmittedKeyWithAnotherSpellingAfterTheSearchIsNotDropped() {
    String links = "{'url':'b','links':['c']}\n";
    String leaves = ("{'url':'z'}" + " ".repeat(1000) + "\n").repeat(4200);
    ReadOptions options = ReadOptions.parse(Map.of());

    List<InputFile> shards = createShards(List.of(links, leaves + "{'url':'a','Links':['b']}\n"));
    assertThat(readEdges(shards, RowShape.EDGE, options, 1 << 22)).containsExactly("b|c", "a|b");
    for (String keys :
        List.of("'link':['b']", "'links':['b'],'Links':['c']", "'Links':['b'],'links':['c']")) {
      List<InputFile> files = createShards(List.of(links, leaves + "{'url':'a'," + keys + "}\n"));
      assertThatThrownBy(() -> readEdges(files, RowShape.EDGE, options, 1 << 22))
          .hasMessageContaining("may be another name for [links]");
    }
  }

  private static List<InputFile> createShards(List<String> texts) {
    return IntStream.range(0, texts.size())
        .mapToObj(index ->
            createFile(index + ".jsonl", texts.get(index).replace('\'', '"').getBytes(UTF_8)))
        .toList();
  }

  @Test
  void readsExactIdsAndListsOfTargets() {
    assertThat(
            readEdges(
                createJson("{'dst':9007199254740993,'src':1}\n{'src':2,'dst':3}\n"),
                RowShape.EDGE,
                Map.of(),
                5))
        .containsExactly("1|9007199254740993", "2|3");
    assertThat(
            readEdges(
                createJson("{'url':'a','links':['b','c']}\n{'url':'b','links':[]}\n{'url':'c'}\n"),
                RowShape.EDGE,
                Map.of(),
                5))
        .containsExactly("a|b", "a|c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':2}",
        "{'id':2,'v':[1]}",
        "{'id':2,'v':[1,null]}",
        "{'id':2,'v':[1,NaN]}",
        "{'id':2,'v':[1,",
        "[1]",
        "{'id':2,'id':3,'v':[1,2]}",
        "{'id':2,'v':[1,2]}{}"
      })
  void namesOrSkipsABadRow(String line) {
    InputFile file = createJson("{'id':1,'v':[1,2]}\n" + line + "\n{'id':3,'v':[5,6]}\n");
    assertThatThrownBy(() -> readPoints(file, Map.of("id-column", "id"), 5))
        .hasMessageContaining("line 2");
    assertThat(readPoints(file, Map.of("id-column", "id", "max-bad-rows", "1"), 5))
        .containsExactly("1[1.0, 2.0]", "3[5.0, 6.0]");
  }

  @Test
  void namesAnEnclosingArray() {
    assertThatThrownBy(() -> readEdges(createJson("[{'a':1,'b':2}]\n"), RowShape.EDGE, Map.of(), 5))
        .hasMessageContaining("enclosing array");
  }

  @Test
  void neverSkipsATruncatedLastRow() {
    assertThatThrownBy(() ->
            readEdges(
                createJson("{'a':1,'b':2}\n{'a':1,'b':2"),
                RowShape.EDGE,
                Map.of("max-bad-rows", "9"),
                5))
        .hasMessageContaining("truncated");
  }

  @Test
  void aSkippedFirstRowDoesNotOrderTheColumns() {
    String text = "{\"link\": 5}\n{\"page\": 1, \"link\": 0}\n";

    assertThat(
            TestFiles.readEdges(
                createJsonFile(text), RowShape.EDGE, Map.of("max-bad-rows", "1"), 100))
        .containsExactly("1|0");
  }

  @Test
  void anUnrelatedRowDoesNotTakeTheFirstColumns() {
    String text = "{\"page\": 1, \"link\": 0}\n{\"status\": 404, \"code\": 7, \"retry\": 1}\n";
    var options = Map.of("columns", "1,2", "max-bad-rows", "1");

    assertThat(TestFiles.readEdges(createJsonFile(text), RowShape.EDGE, options, 100))
        .containsExactly("1|0");
  }

  @Test
  void aLongerRowDoesNotReorderEarlierKeys() {
    String text = "{\"page\": 1, \"link\": 0}\n{\"link\": 3, \"rel\": 9, \"page\": 2}\n";

    assertThat(
            TestFiles.readEdges(createJsonFile(text), RowShape.EDGE, Map.of("columns", "1,2"), 100))
        .containsExactly("1|0", "2|3");
  }

  @Test
  void positionsThatALongerRowShiftsAreRefused() {
    InputFile file = createJson("{'page':1,'link':0}\n{'rel':9,'page':2,'link':3}\n");

    assertThatThrownBy(() ->
            readEdges(file, RowShape.EDGE, Map.of("columns", "1,2", "max-bad-rows", "1"), 100))
        .hasMessageContainingAll("[rel, page]", "[page, link]", "names");
    assertThat(readEdges(file, RowShape.EDGE, Map.of("columns", "page,link"), 100))
        .containsExactly("1|0", "2|3");
  }

  @Test
  void aListColumnMayStartWithMoreNullsThanTheSampleHolds() {
    String text = "{\"src\": 1, \"dst\": null}\n".repeat(1100) + "{\"src\": 2, \"dst\": [3, 4]}\n";

    assertThat(TestFiles.readEdges(createJsonFile(text), RowShape.EDGE, Map.of(), 10_000))
        .containsExactly("2|3", "2|4");
  }

  @Test
  void badRowsAtTheStartDoNotDecideTheLengthOfAVector() {
    String text =
        "{\"id\": 1, \"v\": null}\n".repeat(1100)
            + "{\"id\": 2, \"v\": [0.5, 1.5]}\n".repeat(20)
            + "{\"id\": 3, \"v\": [0.5, 1.5, 2.5]}\n".repeat(40);
    var options = Map.of("id-column", "id", "columns", "v", "max-bad-rows", "1120");

    assertThat(TestFiles.readPoints(createJsonFile(text), options, 10_000))
        .hasSize(40)
        .containsOnly("3[0.5, 1.5, 2.5]");
  }

  private static InputFile createJsonFile(String text) {
    return TestFiles.createFile("rows.jsonl", text.getBytes(UTF_8));
  }
}
