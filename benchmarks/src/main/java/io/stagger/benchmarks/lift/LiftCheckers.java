package io.stagger.benchmarks.lift;

import io.stagger.formats.IdType;
import io.stagger.generator.graph.LiftedGraph;
import io.stagger.reference.pagerank.QuotientGraph;
import io.stagger.reference.pagerank.RankPartChecker;
import java.nio.IntBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Gives the reference the base graph and the cells of a {@link LiftedGraph}. */
public final class LiftCheckers {
  private static final double DAMPING = 0.85;

  /** By the options of the graph. A solution takes 10 MB, and up to a minute of CPU time. */
  private static final Map<String, RankPartChecker.Solution> SOLUTIONS = new ConcurrentHashMap<>();

  private LiftCheckers() {}

  /** Solves the base graph once, and returns the checker of jobs with default parameters. */
  public static RankPartChecker createChecker(LiftedGraph graph) {
    var quotient = new LiftQuotient(graph);
    return new RankPartChecker(
        quotient,
        SOLUTIONS.computeIfAbsent(
            quotient.getName(), _ -> RankPartChecker.solveGraph(quotient, DAMPING)));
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
