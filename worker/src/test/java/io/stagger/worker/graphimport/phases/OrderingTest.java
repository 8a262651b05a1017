package io.stagger.worker.graphimport.phases;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.worker.dataset.GraphBlock;
import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.PipelineFixture.Result;
import io.stagger.worker.graphimport.phases.PipelineFixture.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks which order the phases choose, and the edges that it cuts. */
class OrderingTest {
  private static final int EDGE_COUNT = 600_000;
  private static final int WORKER_COUNT = 8;
  private static final String CLUSTERING_PHASE = "last-vote";

  private static Result hostOrder;
  private static Result hashed;

  @BeforeAll
  static void importColdGraphs() {
    hostOrder = createFixture(GraphShape.WEB).importGraph();
    hashed = createFixture(GraphShape.HASHED).importGraph();
  }

  @Test
  void keepsTheIdOrderOfACrawl() {
    assertThat(hostOrder.statistics()).doesNotContainKeys(CLUSTERING_PHASE, "move");
    assertThat(hostOrder.listIds().stream().map(Long::valueOf).toList()).isSorted();
    assertThat(getCut(hostOrder)).isBetween(0.05, 0.25);
  }

  @Test
  void findsHostsWhenIdsAreHashed() {
    assertThat(getCut(hashed)).isLessThan(1.3 * getCut(hostOrder));
    assertThat(hashed.getFarRowsPerEdge()).isLessThan(0.3);
    // A unit boundary can fall inside a group of adjacent vertices.
    assertThat(countCutCycleEdges(hashed)).isLessThan(12);
  }

  @Test
  void findsHostsWhenStringIdsAreHashed() {
    PipelineFixture fixture = createFixture(GraphShape.HASHED);
    fixture.textIds = true;

    assertThat(getCut(fixture.importGraph())).isLessThan(1.3 * getCut(hostOrder));
  }

  @Test
  void movesNoEdgeTwiceWithoutLocality() {
    Result result = createFixture(GraphShape.RANDOM).importGraph();

    assertThat(result.statistics()).containsKey(CLUSTERING_PHASE).doesNotContainKey("move");
    assertThat(getCut(result)).isBetween(0.8, 0.89);
  }

  @Test
  void reusesTheOrderOfAWarmStartWithNewAndDeletedVertices() {
    List<String> ids = new ArrayList<>(hashed.listIds());
    for (int row = 0; row < ids.size(); row += 20) {
      ids.set(row, Integer.toString(row));
    }

    Result warm = importWithHints(ids);

    assertThat(warm.statistics()).doesNotContainKey(CLUSTERING_PHASE);
    assertThat(getCut(warm)).isLessThan(1.1 * getCut(hashed));
    assertThat(warm.listIds().stream().sorted().toList())
        .isEqualTo(hashed.listIds().stream().sorted().toList());
  }

  @Test
  void clustersWhenAWarmStartHasNoLocality() {
    Result warm = importWithHints(hashed.listIds().stream().sorted().toList());

    assertThat(warm.statistics()).containsKey(CLUSTERING_PHASE);
    assertThat(getCut(warm)).isLessThan(1.1 * getCut(hashed));
  }

  @Test
  void clustersWhenAWarmStartHasFewOfTheVertices() {
    Result warm = importWithHints(hashed.listIds().subList(0, 2000));

    assertThat(getCut(warm)).isLessThan(1.1 * getCut(hashed));
  }

  private static Result importWithHints(List<String> ids) {
    return createFixture(GraphShape.HASHED).addIds(SplitKind.ORDER_HINTS, ids, 3).importGraph();
  }

  private static double getCut(Result result) {
    return result.metrics().get("edgeCutFraction");
  }

  private static PipelineFixture createFixture(GraphShape shape) {
    List<Row> rows = new ArrayList<>();
    new GraphGenerator(shape, EDGE_COUNT, 5)
        .visitEdges(0, EDGE_COUNT, (source, target) -> rows.add(new Row(source, target)));
    PipelineFixture fixture = new PipelineFixture().addRows(SplitKind.EDGES, rows, WORKER_COUNT);
    fixture.workerCount = WORKER_COUNT;
    fixture.threadCount = WORKER_COUNT;
    return fixture;
  }

  /** Counts the edges between units that lie on a closed cycle of two pages. */
  private static long countCutCycleEdges(Result result) {
    Map<Long, Long> onlyTargets = new HashMap<>();
    for (GraphBlock unit : result.units()) {
      int[] sources = unit.readSources();
      long[] targets = PipelineFixture.listTargets(unit);
      for (int edge = 0; edge < sources.length; edge++) {
        if (unit.getOutDegree(sources[edge]) == 1
            && result.metadata().findUnit(targets[edge]) != unit.getIndex()) {
          onlyTargets.put(unit.getFirstVertex() + sources[edge], targets[edge]);
        }
      }
    }
    return onlyTargets.keySet().stream()
        .filter(source -> source.equals(onlyTargets.get(onlyTargets.get(source))))
        .count();
  }
}
