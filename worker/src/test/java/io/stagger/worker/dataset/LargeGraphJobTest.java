package io.stagger.worker.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.graph.ConnectedComponents;
import io.stagger.algorithms.graph.PageRank;
import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.LargeGraphJob;
import io.stagger.api.fixedpoint.LargeGraphSummary;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.VertexIds;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The built-in jobs on a block whose global indexes exceed 2^32. */
class LargeGraphJobTest {
  private static final long FIRST_VERTEX = 4_500_000_000L;
  private static final JobParameters PARAMETERS = new JobParameters(Map.of(), Map.of());
  private static final LargeGraphSummary GRAPH =
      new LargeGraphSummary(5_000_000_000L, 128_000_000_000L, false, true, true, Map.of());

  private final GraphBlock block =
      RandomUnits.storeUnit(
          new UnitEdges(
              FIRST_VERTEX,
              new VertexIds.Numeric(new long[] {-1, 7}, /* isUnsigned= */ true),
              3,
              new int[] {0, 1, 0},
              new long[] {9, FIRST_VERTEX, FIRST_VERTEX + 1},
              new double[] {3, 2, 1}));

  @Test
  void pageRankUsesTheWholeVertexCountAndEachSourcesWeights() {
    VertexProgram program =
        new PageRank().createJob(PARAMETERS, GRAPH).createProgram(block, Map.of());

    assertThat(program.getInitialValue(0)).isEqualTo(1 / 5e9);
    assertThat(program.map(0, 1)).isEqualTo(0.85 / 4);
    assertThat(program.map(1, 1)).isEqualTo(0.85 / 2);
  }

  @Test
  void pageRankRunsOnItsRescaledWeights() {
    LargeGraphJob job = new PageRank().createJob(PARAMETERS, GRAPH);
    double[] tinyWeights =
        Arrays.stream(block.readWeights()).map(weight -> weight * 0x1p-900).toArray();
    GraphBlock stored = block.replaceWeights(tinyWeights, RandomUnits.ALLOCATOR);

    GraphBlock rescaled =
        stored.replaceWeights(job.transformWeights(stored, tinyWeights), RandomUnits.ALLOCATOR);

    assertThat(stored.readWeights()).isEqualTo(tinyWeights);
    assertThat(rescaled.readWeights()).containsExactly(1, 0.5, 1.5);
    assertThat(job.createProgram(rescaled, Map.of()).map(0, 1)).isEqualTo(0.85 / 2);
  }

  @Test
  void pageRankNeedsNoCopyForATinyWeightBesideANormalOne() {
    assertThat(block.readSources()).containsExactly(1, 0, 0);
    double[] mixedWeights = {2, 1e-30, 3};

    assertThat(new PageRank().createJob(PARAMETERS, GRAPH).transformWeights(block, mixedWeights))
        .isSameAs(mixedWeights);
  }

  @Test
  void aComponentLabelIsTheWholeGlobalIndex() {
    LargeGraphJob job = new ConnectedComponents().createJob(PARAMETERS, GRAPH);

    double value = job.createProgram(block, Map.of()).getInitialValue(1);

    assertThat(job.encodeResult(new double[] {value}).toLongArray())
        .containsExactly(FIRST_VERTEX + 1);
  }
}
