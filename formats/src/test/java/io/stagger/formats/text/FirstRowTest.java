package io.stagger.formats.text;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstRowTest {
  private static final int ROW_COUNT = 60;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(strings = {"2019\t2020", "100\t200", "0\t1"})
  void rejectsNumericNamesAboveShuffledIds(String header) {
    assertAmbiguous(header, createRows(() -> random.nextInt(20)));
    assertAmbiguous(header, createRows(random::nextLong));
  }

  @Test
  void readsZeroOneAboveSortedRowsUnlessItIsTheOnlyDuplicate() {
    String rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> row / 2 * 7 + "\t" + (row + 1) + "\n")
            .collect(joining());

    assertThat(readFiles(Map.of(), rows)).startsWith("0|1").hasSize(ROW_COUNT);
    assertAmbiguous("0\t1", rows);
  }

  @Test
  void rejectsNamesThatAreAlsoIds() {
    String namesAsIds = "word\txa\nxb\tsynonym\n";
    assertAmbiguous("word\tsynonym", createRows(this::createWord) + namesAsIds);
    assertAmbiguous("word\tsynonym", namesAsIds + createRows(this::createWord));
    assertAmbiguous("word\tsynonym", createRows(this::createWord) + "y\tz\nword\txa\n");
  }

  @Test
  void readsShardsWithoutHeadersAndOptions() {
    for (Supplier<Object> ids :
        List.of(
            random::nextLong,
            () -> random.nextInt(2, 100),
            () -> random.nextInt(1_000_000),
            (Supplier<Object>) () -> "Q" + random.nextInt(10, 1_000_000))) {
      String[] shards = Stream.generate(() -> createRows(ids)).limit(800).toArray(String[]::new);
      assertThat(readFiles(Map.of(), shards)).hasSize(800 * ROW_COUNT);
    }
    assertThat(readFiles(Map.of(), createRows(this::createWord), createRows(this::createWord)))
        .hasSize(2 * ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"src,dst", "payer,payee"})
  void rejectsAShardThatContradictsTheHeaderOption(String names) {
    String plain = createRows(this::createWord);
    String named = names.replace(',', '\t') + "\n" + createRows(this::createWord);

    assertThatThrownBy(() -> readFiles(Map.of("header", "false"), plain, named))
        .hasMessageContainingAll("part-1", "looks like a header", "--column-names");
    assertThatThrownBy(() -> readFiles(Map.of("header", "true", "columns", "1-2"), named, plain))
        .hasMessageContainingAll("part-1", "looks like data", "--column-names");
    assertThat(readFiles(Map.of("column-names", names), plain, named)).hasSize(2 * ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1\t2\t3", "400.5\t401.0\t401.5", "2019\t2020\t2023"})
  void rejectsNumericNamesAboveIntegerPoints(String header) {
    String text = header + "\n" + createRows(() -> random.nextInt(1000)).replace("\n", "\t5\n");

    assertThatThrownBy(() -> readPoints(createFile(text), Map.of(), 1000))
        .hasMessageContaining("--header true");
    assertThat(readPoints(createFile(text), Map.of("header", "true"), 1000)).hasSize(ROW_COUNT);
  }

  @Test
  void rejectsASecondHeaderRow() {
    assertThatThrownBy(
            () -> readFiles(Map.of(), "src\tdst\nString\tString\n" + createRows(this::createWord)))
        .hasMessageContaining("the second row");
    assertThatThrownBy(
            () -> readPoints(createFile("a,a,a\n0,1,2\n" + ".5,.5,.5\n".repeat(3)), Map.of(), 1000))
        .hasMessageContaining("the second row");
  }

  private String createWord() {
    return "x" + (char) random.nextInt('a', 'm');
  }

  private static void assertAmbiguous(String header, String rows) {
    String text = header + "\n" + rows;
    assertThatThrownBy(() -> readFiles(Map.of(), text)).hasMessageContaining("--header true");
    assertThat(readFiles(Map.of("header", "true"), text))
        .isEqualTo(rows.replace('\t', '|').lines().toList());
    assertThat(readFiles(Map.of("header", "false"), text))
        .isEqualTo(text.replace('\t', '|').lines().toList());
  }

  private static String createRows(Supplier<Object> ids) {
    return Stream.generate(() -> ids.get() + "\t" + ids.get() + "\n")
        .limit(ROW_COUNT)
        .collect(joining());
  }

  private static List<String> readFiles(Map<String, String> options, String... texts) {
    return readEdges(
        IntStream.range(0, texts.length)
            .mapToObj(index -> createFile("part-" + index, texts[index].getBytes(UTF_8)))
            .toList(),
        RowShape.EDGE,
        ReadOptions.parse(options),
        10_000);
  }
}
