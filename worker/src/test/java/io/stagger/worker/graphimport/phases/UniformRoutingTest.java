package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.PipelineFixture.Result;
import io.stagger.worker.graphimport.phases.PipelineFixture.Row;
import io.stagger.worker.graphimport.pieces.IdRanges;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports shuffled edges whose sources are hashes, alone or beside others. */
class UniformRoutingTest {
  @ParameterizedTest
  @CsvSource({
    "64, 64, range, plain, false",
    "63, 63, cluster, plain, false",
    "32, 32, cluster, undirected, false",
    "63, 63, cluster, side-inputs, true",
    "63, 63, range, small-split, true",
    "63, 63, range, skewed-targets, true",
    "63, 40, cluster, plain, true",
    "63, 40, range, undirected, true"
  })
  void storesEachEdgeOnce(
      int firstBitCount, int secondBitCount, String partitioner, String variant, boolean routes) {
    PipelineFixture fixture = new PipelineFixture();
    fixture.weighted = true;
    fixture.undirected = variant.equals("undirected");
    fixture.checksDeterminism = true;
    fixture.taskMemoryBytes = 1 << 21;
    fixture.tuning.put("partitioner", partitioner);
    List<Row> rows = new ArrayList<>();
    for (int bitCount : List.of(firstBitCount, secondBitCount)) {
      List<Row> split = createRows(bitCount, 40_000 + rows.size() * 2 / 3, variant);
      fixture.addRows(SplitKind.EDGES, split, 1);
      rows.addAll(split);
    }
    if (variant.equals("small-split")) {
      rows.add(new Row(-5, 7));
      fixture.addRows(SplitKind.EDGES, List.of(rows.getLast()), 1);
    }
    if (variant.equals("side-inputs")) {
      List<String> ids = rows.stream().map(Row::source).distinct().toList();
      fixture.addIds(SplitKind.VERTICES, ids, 1).addIds(SplitKind.ORDER_HINTS, ids, 1);
    }

    Result result = fixture.importGraph();

    List<Row> edges = new ArrayList<>(rows);
    rows.stream()
        .filter(row -> fixture.undirected && !row.source().equals(row.target()))
        .forEach(row ->
            edges.add(
                new Row(/* source= */ row.target(), /* target= */ row.source(), row.weight())));
    assertEquals(edges.stream().map(Row::formatLine).sorted().toList(), result.listEdgeLines());
    assertThat(result.listIds()).doesNotHaveDuplicates();
    assertThat(result.statistics().containsKey(RoutePhase.NAME)).isEqualTo(routes);
  }

  @ParameterizedTest
  @CsvSource({"8, 700", "20, 7", "32, 490", "33, 3", "63, 12000", "64, 1", "64, 1210"})
  void computedRangesMatchTheSplitters(int bitCount, int rangeCount) {
    long[] splitters = UniformRouter.computeSplitters(bitCount, rangeCount);
    long firstId = bitCount == Long.SIZE ? Long.MIN_VALUE : 0;
    long lastId = firstId + (-1L >>> (Long.SIZE - bitCount));
    long[] ids =
        LongStream.concat(
                LongStream.of(firstId, lastId),
                LongStream.of(splitters).flatMap(id -> LongStream.of(id - 1, id)))
            .filter(id -> id <= lastId)
            .toArray();
    int[] ranges = new int[ids.length];

    UniformRouter.computeRanges(ids, ids.length, bitCount, rangeCount, ranges);

    assertThat(ranges).isEqualTo(new IdRanges(INTEGERS, splitters).findRanges(ids, ids.length));
  }

  private static List<Row> createRows(int bitCount, int edgeCount, String variant) {
    Random random = new Random(edgeCount);
    List<Row> rows = new ArrayList<>();
    for (int edge = 0; edge < edgeCount; edge++) {
      int source = random.nextInt(20_000);
      String target =
          variant.equals("skewed-targets")
              ? Integer.toString(edge + edgeCount)
              : formatHash(source / 50 * 50 + random.nextInt(50), bitCount);
      rows.add(new Row(formatHash(source, bitCount), target, edge));
    }
    return rows;
  }

  private static String formatHash(int vertex, int bitCount) {
    return Long.toString(HashCommon.murmurHash3(vertex + 1L) >>> (Long.SIZE - bitCount));
  }
}
