package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.graph.VertexIds;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TopRowsTest {
  @Test
  void theResultIgnoresTheDivisionAndRepeats() {
    var random = new Random(1);
    long[] ids = LongStream.range(1000, 2000).toArray();
    long[] values = random.longs(ids.length, 0, 40).toArray();
    List<String> expected =
        IntStream.range(0, ids.length)
            .boxed()
            .sorted(Comparator.comparingLong(row -> -values[row]))
            .limit(60)
            .map(row -> ids[row] + "\t" + values[row] + "\n")
            .toList();
    Map<String, String> options = Map.of(ExportOptions.TOP, "60");
    List<TopRows> workers = List.of(new TopRows(options), new TopRows(options));
    var collector = new TopRows(options);
    for (int task = 0; task < 20; task++) {
      int start = task * 7 % 10 * 100;
      var rows =
          new TableRows(
              new VertexIds.Numeric(Arrays.copyOfRange(ids, start, start + 100)),
              Arrays.copyOfRange(values, start, start + 100),
              false);
      collector.addRows(workers.get(random.nextInt(2)).addTable(rows));
    }
    assertThat(collector.listRows()).map(row -> new String(row.line(), UTF_8)).isEqualTo(expected);
  }

  @Test
  void rejectsAnInvalidCount() {
    for (String count : List.of("0", "-1", "x", "1000001")) {
      assertThatThrownBy(() -> TopRows.parseCount(Map.of(ExportOptions.TOP, count)))
          .hasMessageContaining("--top must be");
    }
  }
}
