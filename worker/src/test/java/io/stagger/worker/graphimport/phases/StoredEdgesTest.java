package io.stagger.worker.graphimport.phases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.PipelineFixture.Result;
import io.stagger.worker.graphimport.phases.PipelineFixture.Row;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the stored graphs of random inputs and settings with their rows. */
class StoredEdgesTest {
  private static final int INTEGER_FORMAT_COUNT = 4;
  private static final List<IntFunction<String>> ID_FORMATS =
      List.of(
          Integer::toString,
          vertex -> Long.toString(1_000_003L * (vertex - 500)),
          vertex -> Long.toString(HashCommon.murmurHash3((long) vertex)),
          vertex -> Long.toUnsignedString(HashCommon.murmurHash3((long) vertex)),
          vertex -> "https://www.site%d.example/é/%d".formatted(vertex / 50, vertex),
          vertex -> Long.toHexString(HashCommon.murmurHash3((long) vertex)),
          vertex -> "x".repeat(vertex % 11 == 0 ? 700 : 1) + vertex / 4 + "\0".repeat(vertex % 4));

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("stagger.seedCount", 63));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesEachEdgeAndEachIdOnce(int seed) {
    Random random = new Random(HashCommon.murmurHash3(seed + 1L));
    IntFunction<String> format = ID_FORMATS.get(seed % ID_FORMATS.size());
    PipelineFixture fixture = createFixture(seed, random);
    int vertexCount = 1 + random.nextInt(random.nextInt(4) == 0 ? 10 : 4000);
    int maxEdgeCount = List.of(5, 3000, 12_000, 50_000).get(random.nextInt(4));
    List<Row> rows =
        createRows(vertexCount, 1 + random.nextInt(maxEdgeCount), fixture, format, random);
    List<String> listedIds = drawIds(random.nextInt(3) == 0 ? vertexCount : 0, format, random);
    List<String> hintIds =
        switch (random.nextInt(3)) {
          case 0 -> IntStream.range(vertexCount / 20, vertexCount + 9).mapToObj(format).toList();
          case 1 -> drawIds(vertexCount, format, random);
          default -> List.of();
        };
    fixture.addRows(SplitKind.EDGES, rows, 1 + random.nextInt(6));
    fixture.addIds(SplitKind.VERTICES, listedIds, 2).addIds(SplitKind.ORDER_HINTS, hintIds, 2);

    Result result = fixture.importGraph();

    List<Row> edges = new ArrayList<>(rows);
    rows.stream()
        .filter(row -> fixture.undirected && !row.source().equals(row.target()))
        .forEach(row ->
            edges.add(
                new Row(/* source= */ row.target(), /* target= */ row.source(), row.weight())));
    TreeSet<String> ids = new TreeSet<>(listedIds);
    rows.stream().flatMap(row -> Stream.of(row.source(), row.target())).forEach(ids::add);
    assertEquals(edges.stream().map(Row::formatLine).sorted().toList(), result.listEdgeLines());
    assertEquals(List.copyOf(ids), result.listIds().stream().sorted().toList());
    assertThat(result.metadata().edgeCount()).isEqualTo(edges.size());
    double textBytes = String.join("", ids).getBytes(StandardCharsets.UTF_8).length;
    assertThat(result.metrics())
        .containsEntry("vertexCount", (double) ids.size())
        .containsEntry("textIdBytes", fixture.textIds ? textBytes : 0)
        .containsEntry(
            "farRowCount",
            result.units().stream().mapToDouble(unit -> unit.getFarRowCount()).sum());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesEqualPagesWhenARetryReadsOtherBatches(boolean textIds) {
    List<Row> rows =
        IntStream.range(0, 70_000)
            .mapToObj(edge -> new Row(edge / 7, (long) edge * edge * edge))
            .toList();
    PipelineFixture fixture = new PipelineFixture().addRows(SplitKind.EDGES, rows, 1);
    fixture.textIds = textIds;
    fixture.undirected = true;
    fixture.checksDeterminism = true;
    fixture.taskMemoryBytes = 1 << 22;

    assertThat(fixture.importGraph().metadata().edgeCount()).isEqualTo(2L * rows.size() - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesSourcesWhoseEdgesFillSeveralPages(boolean textIds) {
    List<Row> rows =
        IntStream.range(0, 140_000)
            .mapToObj(
                edge -> new Row("" + (edge % 7 == 0 ? edge : edge % 5 / 3), "" + edge / 3, edge))
            .toList();
    PipelineFixture fixture = new PipelineFixture().addRows(SplitKind.EDGES, rows, 2);
    fixture.textIds = textIds;
    fixture.weighted = true;
    fixture.tuning.put("partitioner", "cluster");

    assertEquals(
        rows.stream().map(Row::formatLine).sorted().toList(),
        fixture.importGraph().listEdgeLines());
  }

  @Test
  void storesListedVerticesWithoutAnyEdge() {
    for (String partitioner : List.of("auto", "cluster")) {
      PipelineFixture fixture = new PipelineFixture().addRows(SplitKind.EDGES, List.of(), 1);
      fixture.tuning.put("partitioner", partitioner);

      Result result = fixture.addIds(SplitKind.VERTICES, List.of("7", "3", "7"), 1).importGraph();

      assertThat(result.listIds()).containsExactlyInAnyOrder("3", "7");
      assertThat(result.listEdgeLines()).isEmpty();
    }
  }

  @Test
  void completesWithoutVerticesIfOnlyTheWarmStartHasRows() {
    PipelineFixture fixture = new PipelineFixture().addRows(SplitKind.EDGES, List.of(), 2);

    Result result = fixture.addIds(SplitKind.ORDER_HINTS, List.of("1"), 1).importGraph();

    assertThat(result.metrics()).containsEntry("vertexCount", 0.0);
  }

  private static PipelineFixture createFixture(int seed, Random random) {
    PipelineFixture fixture = new PipelineFixture();
    fixture.textIds = seed % ID_FORMATS.size() >= INTEGER_FORMAT_COUNT;
    fixture.tuning.put("partitioner", List.of("auto", "range", "cluster").get(seed % 3));
    fixture.tuning.put("partitions-per-worker", Integer.toString(7 * random.nextInt(3)));
    fixture.weighted = random.nextBoolean();
    fixture.undirected = random.nextInt(3) == 0;
    fixture.checksDeterminism = true;
    fixture.workerCount = 1 + random.nextInt(4);
    fixture.threadCount = fixture.workerCount * (1 + random.nextInt(3));
    fixture.taskMemoryBytes = 1L << List.of(17, 19, 28).get(random.nextInt(3));
    return fixture;
  }

  /** Returns edges with sites, hubs, dangling vertices, self-loops and duplicates. */
  private static List<Row> createRows(
      int vertexCount,
      int edgeCount,
      PipelineFixture fixture,
      IntFunction<String> format,
      Random random) {
    List<Row> rows = new ArrayList<>();
    boolean hasSourceHub = random.nextInt(4) == 0;
    for (int edge = 0; edge < edgeCount; edge++) {
      int source =
          hasSourceHub && edge % 3 == 0 ? 5 : (int) ((long) edge * vertexCount / edgeCount);
      int target =
          switch (random.nextInt(10)) {
            case 0 -> random.nextInt(2 * vertexCount);
            case 1 -> random.nextInt(3);
            default -> source / 50 * 50 + random.nextInt(50);
          };
      double weight = edge % 2 == 0 ? random.nextDouble() : random.nextInt(9);
      rows.add(
          new Row(
              format.apply(source - source % 5 / 4),
              format.apply(target),
              fixture.weighted ? weight : 0));
    }
    if (random.nextBoolean()) {
      Collections.shuffle(rows, random);
    }
    return rows;
  }

  private static List<String> drawIds(int count, IntFunction<String> format, Random random) {
    return random.ints(count, 0, 3 * count + 1).mapToObj(format).toList();
  }
}
