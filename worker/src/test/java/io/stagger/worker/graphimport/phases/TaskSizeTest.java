package io.stagger.worker.graphimport.phases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.worker.dataset.GraphBlock;
import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.PipelineFixture.Result;
import io.stagger.worker.graphimport.phases.PipelineFixture.Row;
import io.stagger.worker.pipeline.LocalPipeline.PhaseStatistics;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that skewed graphs give tasks and units of bounded size, or a refusal. */
class TaskSizeTest {
  private static final int EDGE_COUNT = 600_000;

  @ParameterizedTest
  @CsvSource({
    "in-hub, range",
    "in-hub, cluster",
    "bipartite, range",
    "bipartite, cluster",
    "few-targets, cluster",
    "random, cluster"
  })
  void boundsTheInputOfEveryTaskOfOneLargeSplit(String shape, String partitioner) {
    IntFunction<Row> createRow =
        switch (shape) {
          case "in-hub" -> edge -> new Row(hashNumber(edge), 0);
          case "bipartite" -> edge -> new Row(edge / 100, hashNumber(edge));
          case "few-targets" -> edge -> new Row(hashNumber(edge / 3), hashNumber(edge) % 40);
          default -> edge -> new Row(hashNumber(edge) % 50_000, hashNumber(~edge) % 50_000);
        };
    PipelineFixture fixture = createFixture(EDGE_COUNT, createRow);
    fixture.tuning.put("partitioner", partitioner);
    fixture.taskMemoryBytes = 1 << 20;

    Result result = fixture.importGraph();

    assertThat(result.metadata().edgeCount()).isEqualTo(EDGE_COUNT);
    assertThat(result.statistics())
        .allSatisfy((_, phase) ->
            assertThat(phase.maxInputBytes()).isLessThan(fixture.taskMemoryBytes * 6 / 10));
    assertThat(result.units()).allMatch(unit -> unit.getEdgeCount() < EDGE_COUNT / 10);
  }

  @Test
  void routesSortedStringsWithoutMixingThem() {
    PipelineFixture fixture =
        createFixture(EDGE_COUNT, edge -> new Row(100_000 + edge / 20, 100_000 + edge / 19));
    fixture.textIds = true;

    assertRoutesWithoutMixing(fixture);
  }

  @Test
  void routesASortedInputWithoutMixingIt() {
    assertRoutesWithoutMixing(createFixture(EDGE_COUNT, edge -> new Row(edge / 20, edge / 19)));
  }

  private static void assertRoutesWithoutMixing(PipelineFixture fixture) {
    fixture.taskMemoryBytes = 1 << 22;

    Result result = fixture.importGraph();

    PhaseStatistics route = result.statistics().get(RoutePhase.NAME);
    int rangeCount = result.statistics().get(CollectPhase.NAME).taskCount();
    assertThat(rangeCount).isGreaterThan(4);
    // Each page has a second piece, with its bounds.
    assertThat(route.pieceCount())
        .isLessThan(result.statistics().get(ParsePhase.NAME).pieceCount() / 2 + rangeCount);
  }

  @Test
  void neverCopiesThePagesOfSortedDenseIds() {
    PipelineFixture fixture = createFixture(EDGE_COUNT, edge -> new Row(edge / 20, edge / 19));
    fixture.tuning.put("partitioner", "range");
    fixture.taskMemoryBytes = 1 << 22;

    Result result = fixture.importGraph();

    PhaseStatistics collect = result.statistics().get(CollectPhase.NAME);
    assertThat(collect.taskCount()).isGreaterThan(4);
    assertThat(result.statistics()).doesNotContainKey(RoutePhase.NAME);
    assertThat(collect.outputBytes())
        .isLessThan(result.statistics().get(ParsePhase.NAME).outputBytes() / 8);
  }

  @Test
  void givesFewerVerticesToUnitsThatReceiveManyRows() {
    // All vertices have equal out-edges, but only the last eighth has in-edges from other units.
    PipelineFixture fixture =
        createFixture(EDGE_COUNT, edge -> new Row(edge / 10, 52_500 + hashNumber(edge) % 7500));
    fixture.tuning.put("partitioner", "range");
    fixture.taskMemoryBytes = 1 << 21;

    Result result = fixture.importGraph();

    double[] work = new double[result.units().size()];
    for (GraphBlock unit : result.units()) {
      work[unit.getIndex()] += unit.getEdgeCount() + 6.0 * unit.getVertexCount();
      for (long target : unit.readFarTargets()) {
        work[unit.getIndex()] += 8;
        work[result.metadata().findUnit(target)] += 4;
      }
    }
    assertThat(Arrays.stream(work).max().orElseThrow())
        .isLessThan(1.5 * Arrays.stream(work).average().orElseThrow());
    assertThat(3 * result.units().getLast().getVertexCount())
        .isLessThan(result.units().getFirst().getVertexCount());
  }

  @ParameterizedTest
  @CsvSource({
    "64000, 1000000, 1001, 'vertex 7 has 1001 out-edges, but the limit on these workers is 1000; the limit grows with the --worker-memory'",
    "1000000, 8000, 1001, 'vertex 7 has 1001 out-edges, but the limit on these workers is 1000; no worker size allows more than 1000'",
    "64000, 1000000, 5000, 'vertex 7 has about '"
  })
  void refusesAnOutDegreeAboveTheLimit(
      long memoryBytes, long blockBytes, int degree, String message) {
    PipelineFixture fixture = createFixture(degree, edge -> new Row(7, edge));
    fixture.workerMemoryBytes = memoryBytes;
    fixture.maxBlockBytes = blockBytes;

    assertThatThrownBy(fixture::importGraph).hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAHubAboveTheLimitBeforeATaskDecodesItsRange(boolean textIds) {
    PipelineFixture fixture = createHubFixture(64 * 70_000);
    fixture.textIds = textIds;

    assertThatThrownBy(fixture::importGraph)
        .hasMessageContaining(
            "vertex 7 has 100000 out-edges, but the limit on these workers is 70000");
    assertThat(fixture.statistics).containsOnlyKeys(ParsePhase.NAME, RoutePhase.NAME);
  }

  @Test
  void tasksOfAHubWithDenseIdsReserveItsMemory() {
    Result result = createHubFixture(64 * 100_000).importGraph();

    assertThat(List.of("sample", "move", CollectPhase.NAME))
        .allSatisfy(phase ->
            assertThat(result.statistics().get(phase).maxReservedBytes())
                .isGreaterThanOrEqualTo(64 * 100_000));
  }

  @Test
  void refusesAHubWhoseTargetIdsExceedTheMemory() {
    PipelineFixture fixture = createFixture(2000, edge -> new Row(7, "p".repeat(1000) + edge));
    fixture.textIds = true;
    fixture.workerMemoryBytes = 1_000_000;

    assertThatThrownBy(fixture::importGraph).hasMessageContaining("vertex 7 has 2000 out-edges");
  }

  @Test
  void importsAHubWhoseLongTargetIdsRepeat() {
    PipelineFixture fixture =
        createFixture(2000, edge -> new Row(7, "p".repeat(1000) + edge % 300));
    fixture.textIds = true;
    fixture.workerMemoryBytes = 1_000_000;

    assertThat(fixture.importGraph().listEdgeLines()).hasSize(2000);
  }

  private static PipelineFixture createHubFixture(long workerMemoryBytes) {
    PipelineFixture fixture =
        createFixture(120_000, edge -> new Row(edge % 6 == 0 ? 8 + edge : 7, edge));
    fixture.tuning.put("partitioner", "cluster");
    fixture.workerMemoryBytes = workerMemoryBytes;
    return fixture;
  }

  @Test
  void refusesAUnitWhoseWeightsExceedABlock() {
    PipelineFixture fixture = createFixture(1000, edge -> new Row("7", "7", edge));
    fixture.weighted = true;
    fixture.maxBlockBytes = 8000;

    assertThatThrownBy(fixture::importGraph)
        .hasMessageContainingAll("ends at vertex 7", "1 vertices and 1000 edges", "limit is 8000");
  }

  @Test
  void refusesAUnitWhoseResultExceedsABlock() {
    VertexIds ids = new VertexIds.Numeric(LongStream.range(0, 10_000).toArray());
    long resultBytes =
        ResultCodec.encode(
                List.of(new ResultPart.Table("ranks", ids, ResultValues.of(new double[10_000]))))
            .byteSize();

    new SizeLimits(6400, resultBytes + 1000).checkBlockBytes(resultBytes / 2, ids, 0);
    assertThatThrownBy(
            () -> new SizeLimits(6400, resultBytes - 1).checkBlockBytes(resultBytes / 2, ids, 0))
        .hasMessageContainingAll("10000 vertices", "partitions-per-worker");
  }

  @Test
  void cutsLongIdsIntoUnitsThatFitInABlock() {
    PipelineFixture fixture =
        createFixture(400, edge -> new Row(edge + "x".repeat(edge < 100 ? 5000 : 1), "a"));
    fixture.textIds = true;
    fixture.maxBlockBytes = 30_000;

    assertThat(fixture.importGraph().listEdgeLines()).hasSize(400);
  }

  @Test
  void rejectsNegativeIdsBesideUnsignedOnesOfAnotherSplit() {
    List<Row> rows = List.of(new Row(-1, 2), new Row(Long.toUnsignedString(-5), 2));

    assertThatThrownBy(new PipelineFixture().addRows(SplitKind.EDGES, rows, 2)::importGraph)
        .hasMessageContaining("both negative ids and ids above");
  }

  private static PipelineFixture createFixture(int edgeCount, IntFunction<Row> createRow) {
    return new PipelineFixture()
        .addRows(SplitKind.EDGES, IntStream.range(0, edgeCount).mapToObj(createRow).toList(), 1);
  }

  private static long hashNumber(long number) {
    return HashCommon.murmurHash3(number + 1) >>> 1;
  }
}
