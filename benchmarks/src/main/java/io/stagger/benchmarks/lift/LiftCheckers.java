package io.stagger.benchmarks.lift;

import io.stagger.formats.IdType;
import io.stagger.generator.graph.LiftedGraph;
import io.stagger.reference.pagerank.QuotientGraph;
import io.stagger.reference.pagerank.RankPartChecker;
import java.nio.IntBuffer;

/** Gives the reference the base graph and the cells of a {@link LiftedGraph}. */
public final class LiftCheckers {
  private static final double DAMPING = 0.85;

  private LiftCheckers() {}

  /** Solves the base graph, and returns the checker of jobs with default parameters. */
  public static RankPartChecker createChecker(LiftedGraph graph) {
    return new RankPartChecker(new LiftQuotient(graph), DAMPING);
  }

  private record LiftQuotient(LiftedGraph graph) implements QuotientGraph {
    @Override
    public String getName() {
      return graph.toString();
    }

    @Override
    public long getEdgeCount() {
      return graph.getEdgeCount();
    }

    @Override
    public IntBuffer getSourceCells() {
      return graph.getBaseSources();
    }

    @Override
    public IntBuffer getTargetCells() {
      return graph.getBaseTargets();
    }

    @Override
    public int[] listCellSizes() {
      return graph.listCellSizes();
    }

    @Override
    public int findCell(long vertex) {
      return graph.findCell(vertex);
    }

    @Override
    public IdType getIdType() {
      return graph.hasUrlIds() ? IdType.STRING : IdType.INTEGER;
    }

    @Override
    public long findVertex(long id) {
      return graph.findVertex(id);
    }

    @Override
    public long findVertex(String id) {
      return graph.findVertex(id);
    }
  }
}
