package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.TestFiles;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A line without targets, whose id has another delimiter, never decides the delimiter. */
class AdjacencyDelimiterTest {
  private static final String NAMES = "Ann Adams@Bob Clark@Eve Ford\nBob Clark@Ann Adams\n";
  private static final String LONE_NAMES = "Zoe Young\nMax Green\nLiz Baker\n";

  @ParameterizedTest
  @CsvSource({".txt, '\t', tab", ".csv, ',', comma"})
  void aLoneNameNeedsTheDelimiterOption(String suffix, String delimiter, String name) {
    String names = NAMES.replace("@", delimiter);

    for (List<String> shards :
        List.of(
            List.of(names + LONE_NAMES),
            List.of(names, LONE_NAMES),
            List.of(LONE_NAMES, names),
            List.of("Zoe\n", names, LONE_NAMES))) {
      assertThatThrownBy(() -> readEdges(suffix, shards, Map.of()))
          .hasMessageContaining("--delimiter");
      assertThat(readEdges(suffix, shards, Map.of("delimiter", name)))
          .containsExactly("Ann Adams|Bob Clark", "Ann Adams|Eve Ford", "Bob Clark|Ann Adams");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Paris, TX\tRome, GA\nLima, OH\n",
        "Ann Adams;Bob Clark\nEve Ford;Joe Davis\nZoe Young\n"
      })
  void aLoneIdDoesNotOutvoteTheOtherLines(String text) {
    assertThatThrownBy(() -> readEdges(".txt", List.of(text), Map.of()))
        .hasMessageContaining("--delimiter");
  }

  @ParameterizedTest
  @CsvSource({".csv, ;, semicolon, 1", ".txt, ',', comma, 1", ".txt, |, pipe, 1000"})
  void aMajorityOfLoneNamesDoesNotOutvotePunctuation(
      String suffix, String delimiter, String name, int repeatCount) {
    List<String> shards = List.of(LONE_NAMES.repeat(repeatCount) + NAMES.replace("@", delimiter));

    assertThatThrownBy(() -> readEdges(suffix, shards, Map.of("ids", "string")))
        .hasMessageContaining("--delimiter " + name);
    assertThat(readEdges(suffix, shards, Map.of("delimiter", name))).hasSize(3);
  }

  @Test
  void punctuationInAnIdNeedsNoOptionIfItIsQuotedOrAmongUrls() {
    for (String text :
        List.of(
            "ann bob\nbob eve\neve \"Paris,_Texas\"\n",
            "http://a,http://b\nhttp://b,http://c\nhttp://c,http://a;x=1\n")) {
      assertThat(readEdges(".txt", List.of(text), Map.of("ids", "string"))).hasSize(3);
    }
  }

  @Test
  @ExpectedToFail("The bytes have the form of names with spaces between commas.")
  void titlesWithACommaInEveryLineAreNotSplitAtIt() {
    String text = "Paris,_Texas Rome Lima\nRome Lima,_Ohio Oslo\nLima,_Ohio Rome\n";

    assertThatThrownBy(() -> readEdges(".txt", List.of(text), Map.of()))
        .hasMessageContaining("--delimiter");
  }

  @Test
  void theEndOfFileMarkOfDosIsNoVertex() {
    assertThatThrownBy(() -> readEdges(".txt", List.of("ann bob\r\nbob ann\r\n\u001A"), Map.of()))
        .hasMessageContaining("Ctrl-Z");
  }

  @Test
  void integersAndLoneWordsNeedNoOption() {
    assertThat(readEdges(".txt", List.of("1 2 3\n4\t5\n6 7\n", "8,9\n"), Map.of())).hasSize(5);
    assertThat(readEdges(".txt", List.of("zoe\n", "ann bob\nbob ann\n", "max\n"), Map.of()))
        .hasSize(2);
  }

  @Test
  void aCommentOfOneWordIsAnLglSectionOnlyInSuchAFile() {
    assertThat(readEdges(".txt", List.of("1 2 3 4\n# added\n5 1\n"), Map.of())).hasSize(4);
    assertThat(readEdges(".txt", List.of("# 1\n1 2 3\n# 2\n5 1\n"), Map.of())).hasSize(3);
    assertThat(readEdges(".txt", List.of("# 1\n1 2\n# 2\n5 1\n"), Map.of("comments", "true")))
        .hasSize(2);
  }

  private static List<String> readEdges(
      String suffix, List<String> shards, Map<String, String> otherOptions) {
    List<InputFile> files =
        IntStream.range(0, shards.size())
            .mapToObj(
                index -> TestFiles.createFile(index + suffix, shards.get(index).getBytes(UTF_8)))
            .toList();
    Map<String, String> options = new HashMap<>(otherOptions);
    options.put("adjacency-list", "true");
    return TestFiles.readEdges(files, RowShape.EDGE, ReadOptions.parse(options), 1000);
  }
}
