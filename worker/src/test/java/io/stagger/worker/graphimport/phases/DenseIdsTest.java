package io.stagger.worker.graphimport.phases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.PipelineFixture.Result;
import io.stagger.worker.graphimport.phases.PipelineFixture.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports sorted edges of dense ids, with gaps and with targets at the limits of a near edge. */
class DenseIdsTest {
  private static final int SOURCE_SPAN = 100_000;
  private static final long[] DIFFERENCES = {0, 1, -1, 32_767, 32_768, -32_768, -32_769, 40_000};

  @ParameterizedTest
  @CsvSource({
    "0, false, 1, false",
    "-50000, true, 5, false",
    "5000000000, false, 3, true",
    "-9223372036854775808, true, 2, false",
    "9223372036854675807, false, 2, false"
  })
  void storesEachEdgeAndEachIdOnce(
      long firstId, boolean weighted, int splitCount, boolean interleavesSplits) {
    List<Row> rows = createRows(firstId, weighted, new Random(firstId));
    PipelineFixture fixture = new PipelineFixture();
    fixture.weighted = weighted;
    fixture.checksDeterminism = true;
    fixture.taskMemoryBytes = 1 << 21;
    fixture.tuning.put("partitioner", "range");
    fixture.tuning.put("partitions-per-worker", weighted ? "40" : "1");
    for (int split = 0; interleavesSplits && split < splitCount; split++) {
      int remainder = split;
      List<Row> part =
          rows.stream()
              .filter(row -> Long.parseLong(row.source()) % splitCount == remainder)
              .toList();
      fixture.addRows(SplitKind.EDGES, part, 1);
    }
    if (!interleavesSplits) {
      fixture.addRows(SplitKind.EDGES, rows, splitCount);
    }

    Result result = fixture.importGraph();

    assertEquals(rows.stream().map(Row::formatLine).sorted().toList(), result.listEdgeLines());
    assertEquals(
        rows.stream()
            .flatMap(row -> Stream.of(row.source(), row.target()))
            .map(Long::parseLong)
            .distinct()
            .sorted()
            .toList(),
        result.listIds().stream().map(Long::parseLong).toList());
    assertThat(result.statistics().get(CollectPhase.NAME).taskCount()).isGreaterThan(2);
  }

  private static List<Row> createRows(long firstId, boolean weighted, Random random) {
    List<Row> rows = new ArrayList<>();
    for (int offset = 0; offset <= SOURCE_SPAN; offset += 1 + random.nextInt(19)) {
      long source = firstId + offset;
      for (int degree = offset == 0 ? 33_000 : random.nextInt(25); degree > 0; degree--) {
        long target =
            switch (random.nextInt(8)) {
              case 0 -> random.nextLong();
              case 1 -> firstId + random.nextInt(SOURCE_SPAN);
              default -> source + DIFFERENCES[random.nextInt(DIFFERENCES.length)];
            };
        rows.add(new Row("" + source, "" + target, weighted ? rows.size() : 0));
      }
    }
    return rows;
  }
}
