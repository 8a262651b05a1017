package io.stagger.reference.pagerank;

import io.stagger.formats.IdType;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.reference.result.ResultTables;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.AbstractIntList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/**
 * Compares some parts of a PageRank result with the exact ranks of a {@link QuotientGraph}. Memory
 * depends only on the size of the quotient.
 */
public final class RankPartChecker {
  /** The rank of one vertex of each cell. It is far smaller than its graph. */
  public record Solution(
      RankReport.Expectation expectation, double errorBound, double[] vertexRanks) {}

  private final QuotientGraph graph;
  private final Solution solution;

  /** {@code solution} must be that of an equal graph. */
  public RankPartChecker(QuotientGraph graph, Solution solution) {
    this.graph = graph;
    this.solution = solution;
  }

  /** Solves the quotient, in which a cell's teleport weight is proportional to its size. */
  public static Solution solveGraph(QuotientGraph graph, double damping) {
    int[] cellSizes = graph.listCellSizes();
    long vertexCount = Arrays.stream(cellSizes).asLongStream().sum();
    var matrix =
        new TransitionMatrix(
            cellSizes.length,
            wrapBuffer(graph.getSourceCells()),
            wrapBuffer(graph.getTargetCells()),
            DoubleList.of());
    double[] teleport =
        Arrays.stream(cellSizes).mapToDouble(size -> (double) size / vertexCount).toArray();
    PowerIteration solution = PowerIteration.solve(matrix, teleport, damping);
    double[] vertexRanks = new double[cellSizes.length];
    Arrays.setAll(vertexRanks, cell -> solution.ranks()[cell] / cellSizes[cell]);
    return new Solution(
        new RankReport.Expectation(graph.getName(), damping, vertexCount, graph.getEdgeCount()),
        solution.errorBound(),
        vertexRanks);
  }

  /** Reads TSV or Parquet parts of the table {@code ranks}, in parallel. */
  public RankReport checkParts(List<InputFile> rankFiles) {
    return new RankReport(
        solution.expectation(),
        solution.errorBound(),
        rankFiles.parallelStream().map(this::checkPart).toList());
  }

  private RankReport.Part checkPart(InputFile file) {
    var sums = new PartSums();
    if (graph.getIdType() == IdType.STRING) {
      ResultTables.readRows(file, (id, rank) -> sums.addRow(graph.findVertex(id), rank));
    } else {
      EdgeBatch batch = new EdgeBatch();
      try (EdgeReader reader =
          EdgeReader.open(
              FileSplit.of(file), RowShape.VERTEX_VALUE, IdType.INTEGER, ResultTables.OPTIONS)) {
        while (reader.read(batch)) {
          for (int row = 0; row < batch.count; row++) {
            sums.addRow(graph.findVertex(batch.sources[row]), batch.values[row]);
          }
        }
      }
    }
    return new RankReport.Part(
        file.name().substring(file.name().lastIndexOf('/') + 1),
        sums.differences.getCount(),
        sums.foreignRowCount,
        sums.checksum,
        sums.differences.getSum());
  }

  private final class PartSums {
    // Its sum is compensated, so billions of rows add no relevant rounding error.
    final DoubleSummaryStatistics differences = new DoubleSummaryStatistics();
    long foreignRowCount;
    long checksum;

    void addRow(long vertex, double rank) {
      if (vertex < 0) {
        foreignRowCount++;
        differences.accept(Math.abs(rank));
        return;
      }
      checksum = VertexChecksum.addResidues(checksum, VertexChecksum.computeTerm(vertex));
      differences.accept(Math.abs(rank - solution.vertexRanks()[graph.findCell(vertex)]));
    }
  }

  private static IntList wrapBuffer(IntBuffer values) {
    return new AbstractIntList() {
      @Override
      public int getInt(int index) {
        return values.get(index);
      }

      @Override
      public int size() {
        return values.limit();
      }
    };
  }
}
