package io.stagger.formats.point;

import static io.stagger.formats.TestFiles.createFile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.InputFile;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileOrderTest {
  private static final int FILE_COUNT = 120;

  /** The first argument of a pattern is the file's number, and the second a random UUID. */
  private static List<String> listNames(String pattern) {
    Random random = new Random(1);
    return IntStream.range(0, FILE_COUNT)
        .mapToObj(index -> pattern.formatted(index, new UUID(random.nextLong(), random.nextLong())))
        .toList();
  }

  private static List<String> sortNames(List<String> names, Map<String, String> options) {
    List<String> listed = names.stream().sorted().toList();
    return IntStream.of(FileOrder.sortIndexes(listed, ReadOptions.parse(options)))
        .mapToObj(listed::get)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "in/vectors_%d.npy",
        "in/%d.npy",
        "in/v%02d.npy",
        "in/hour=%d/part-00000-%s.parquet",
        "in/s%d_%s.npy"
      })
  void unpaddedNumbersNeedAnOrder(String pattern) {
    List<String> names = listNames(pattern);

    assertThatThrownBy(() -> sortNames(names, Map.of()))
        .hasMessageContainingAll("--file-order numeric", "--file-order name");
    assertThat(sortNames(names, Map.of("file-order", "numeric"))).isEqualTo(names);
    assertThat(sortNames(names, Map.of("file-order", "name"))).isSorted();
    assertThat(sortNames(names, Map.of("id-column", "id"))).isSorted();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "in/part-%05d-%s.parquet",
        "in/part-00000-%2$s.parquet",
        "in/%2$.8s.npy",
        "in/%03d"
      })
  void paddedNumbersAndHashesAreReadByName(String pattern) {
    assertThat(sortNames(listNames(pattern), Map.of())).hasSize(FILE_COUNT).isSorted();
  }

  @Test
  void initialCentroidsHaveTheirOwnOrder() {
    List<InputFile> files =
        List.of(
            createFile("c10", "10.5,0.5\n".getBytes(UTF_8)),
            createFile("c2", "2.5,0.5\n".getBytes(UTF_8)));

    assertThatThrownBy(
            () -> PointMatrix.read(files, ReadOptions.parseSideInput("init", Map.of(), Map.of())))
        .hasMessageContaining("--file-option init.file-order=numeric");
    assertThat(PointMatrix.read(files, ReadOptions.parse(Map.of("file-order", "numeric"))).values())
        .containsExactly(2.5f, 0.5f, 10.5f, 0.5f);
  }
}
