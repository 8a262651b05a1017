package io.stagger.formats.output;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.graph.VertexIds;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job reads the TSV output of another one. */
class ResultRoundTripTest {
  private static final ReadOptions OPTIONS =
      ReadOptions.parseSideInput("warm-start", ReadOptions.RESULT_TABLE_OPTIONS, Map.of());

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"PAR1", "BZh9xQ2w", "a\nb", "\r\n", "a\0b", "\uFEFFa", "a\"", "\"\n\"\t1", " #"})
  void readsEveryIdThroughAnySplitSize(String id) throws IOException {
    assertReadsThroughAnySplitSize(List.of(id, "x", id + id, "y"));
  }

  @Test
  void quotesAnIdThatContainsAQuote() throws IOException {
    writeTable(List.of("a\"b", "c"));

    assertThat(directory.resolve("part-00000.tsv")).hasContent("\"a\"\"b\"\t0\nc\t1\n");
  }

  @Test
  void readsTheUnquotedIdsWithQuotesOfEarlierReleases() {
    InputFile file = createFile("a\"b\t0\nc\"\t1\n\"d\t1\n\"\t2\ne\"\"\t3\nf\t4\n");

    for (int splitBytes = 1; splitBytes <= file.size(); splitBytes++) {
      assertThat(readTable(file, splitBytes))
          .isEqualTo(formatRows(List.of("a\"b", "c\"", "d\t1\n", "e\"\"", "f")));
    }
  }

  @Test
  void readsRandomIdsOfSpecialCharacters() throws IOException {
    Random random = new Random(1);
    String alphabet = "x\"\t\n\r\0 #\\";
    List<String> ids =
        Stream.generate(
                () -> {
                  int[] characters =
                      random
                          .ints(random.nextInt(1, 9), 0, alphabet.length())
                          .map(alphabet::charAt)
                          .toArray();
                  return new String(characters, 0, characters.length);
                })
            .limit(20_000)
            .toList();
    InputFile file = writeTable(ids);

    for (int splitBytes : new int[] {997, 100_000, Integer.MAX_VALUE}) {
      assertThat(readTable(file, splitBytes)).isEqualTo(formatRows(ids));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a\t0.5\nb\t1.2", "a\t0.5\n\"b\n", "a\t0.5\nb\0\0\0c\t0.5\n", "a\t0.5\n\0\0\0"})
  void rejectsADamagedTable(String text) {
    for (int splitBytes : new int[] {1, 100}) {
      assertThatThrownBy(() -> readTable(createFile(text), splitBytes))
          .hasMessageContaining("input, line 2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\t0.5\nb\t0.5\nc", "\t1\n", "\"\t1\n\"", "\t1\nb\"\t2\n", "a\t1\r\n"})
  void readsAnIdWithALineThatEndsLikeARow(String id) throws IOException {
    assertReadsThroughAnySplitSize(List.of(id, "d", id + id, id + id + id, "e\""));
  }

  @Test
  void readsRandomIdsWithLinesThatEndLikeRows() throws IOException {
    Random random = new Random(1);
    List<String> tokens = List.of("x", "\"", "\t1\n", "\n", "\t");
    for (int table = 0; table < 50; table++) {
      assertReadsThroughAnySplitSize(
          Stream.generate(() ->
                  String.join(
                      "",
                      random
                          .ints(random.nextInt(1, 5), 0, tokens.size())
                          .mapToObj(tokens::get)
                          .toList()))
              .limit(6)
              .toList());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\t1\n", "\"\"\"\"\"\t1\n"})
  void readsAnIdOfTheMaximumLengthWhoseLinesEndLikeRows(String line) throws IOException {
    List<String> ids =
        new ArrayList<>(List.of("x", line.repeat(FileSplit.MAX_ROW_BYTES / line.length())));
    IntStream.range(0, 2000).forEach(index -> ids.add("y".repeat(1000) + index));

    assertThat(readTable(writeTable(ids), 200_003).equals(formatRows(ids))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "\"", " "})
  void readsAnIdOfTheMaximumLengthInOneLine(String character) throws IOException {
    List<String> ids = List.of("x", character.repeat(FileSplit.MAX_ROW_BYTES), "y");

    assertThat(readTable(writeTable(ids), 200_003).equals(formatRows(ids))).isTrue();
  }

  private void assertReadsThroughAnySplitSize(List<String> ids) throws IOException {
    InputFile file = writeTable(ids);
    for (int splitBytes = 1; splitBytes <= file.size(); splitBytes++) {
      assertThat(readTable(file, splitBytes)).isEqualTo(formatRows(ids));
    }
  }

  private InputFile writeTable(List<String> ids) throws IOException {
    int[] offsets = new int[ids.size() + 1];
    for (int index = 0; index < ids.size(); index++) {
      offsets[index + 1] = offsets[index] + ids.get(index).getBytes(UTF_8).length;
    }
    Path path = directory.resolve("part-00000.tsv");
    TsvWriter.writeTable(
        path,
        List.of(
            new TableRows(
                new VertexIds.Text(String.join("", ids).getBytes(UTF_8), offsets),
                LongStream.range(0, ids.size()).toArray(),
                /* isFloat= */ false)));
    return createFile("part-00000.tsv", Files.readAllBytes(path));
  }

  private static List<String> formatRows(List<String> ids) {
    return IntStream.range(0, ids.size()).mapToObj(row -> ids.get(row) + "|" + row + ".0").toList();
  }

  private static List<String> readTable(InputFile file, int splitBytes) {
    return readEdges(List.of(file), RowShape.VERTEX_VALUE, OPTIONS, splitBytes);
  }
}
