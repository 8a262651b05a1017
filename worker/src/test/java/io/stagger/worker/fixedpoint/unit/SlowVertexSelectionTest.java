package io.stagger.worker.fixedpoint.unit;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.graph.PageRank;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A closed cycle that sparse tasks cover only in part converges by the damping factor in each step.
 * In a graph of millions of vertices, the L1 bound then allows its pages an error of percents.
 */
class SlowVertexSelectionTest {
  private static final int VERTEX_COUNT = 60_000;
  private static final int CYCLE_STRIDE = 200;
  private static final int CYCLE_LENGTH = 20;

  /** Every {@link #CYCLE_STRIDE}-th vertex is on a closed cycle that spans the graph. */
  private static EdgeList generateGraph(SplittableRandom random) {
    IntStream.Builder sources = IntStream.builder();
    IntStream.Builder targets = IntStream.builder();
    for (int source = 0; source < VERTEX_COUNT; source++) {
      boolean isOnCycle = source % CYCLE_STRIDE == 0;
      int degree = isOnCycle ? 1 : random.nextInt(3) == 0 ? 0 : random.nextInt(9, 15);
      for (int edge = 0; edge < degree; edge++) {
        int offset =
            isOnCycle
                ? 3 * VERTEX_COUNT / CYCLE_LENGTH
                : random.nextInt(8) == 0 ? random.nextInt(VERTEX_COUNT) : random.nextInt(-50, 50);
        sources.add(source);
        targets.add(Math.floorMod(source + offset, VERTEX_COUNT));
      }
    }
    return new EdgeList(VERTEX_COUNT, sources.build().toArray(), targets.build().toArray(), null);
  }

  @Test
  void everyVertexOfALongClosedCycleStaysSlow() {
    SplittableRandom random = new SplittableRandom(2);
    UnitGrid grid = new UnitGrid(random, generateGraph(random), new PageRank(), Map.of());
    grid.moveProbability = 0;

    grid.runToCompletion();

    long[] firstVertices = grid.job.getGraph().firstVertices();
    assertThat(grid.units)
        .filteredOn(unit -> unit.getVertexCount() > EdgeBuffer.TILE_VERTICES)
        .isNotEmpty()
        .allSatisfy(unit ->
            assertThat(
                    IntStream.range(0, unit.getVertexCount())
                        .filter(vertex ->
                            (firstVertices[unit.getIndex()] + vertex) % CYCLE_STRIDE == 0))
                .allMatch(vertex -> unit.getSlowVertices().findIndex(vertex) >= 0));
  }
}
