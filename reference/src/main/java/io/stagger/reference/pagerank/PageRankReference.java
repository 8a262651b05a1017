package io.stagger.reference.pagerank;

import io.stagger.api.StaggerException;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Synchronous power iteration in one process.
 *
 * @param vertexFiles additional vertices; may be empty
 * @param teleportFiles {@code id weight} rows; empty for a uniform teleport vector
 * @param sideOptions returns the options of {@code vertices} or {@code teleport}
 */
public record PageRankReference(
    List<InputFile> edgeFiles,
    ReadOptions options,
    List<InputFile> vertexFiles,
    List<InputFile> teleportFiles,
    double damping,
    Function<String, ReadOptions> sideOptions) {
  public PageRankReference {
    if (!(damping >= 0 && damping < 1)) {
      throw StaggerException.invalidInput("damping must be in [0, 1), but is " + damping);
    }
  }

  /** Creates a reference whose side inputs have no options. */
  public PageRankReference(
      List<InputFile> edgeFiles,
      ReadOptions options,
      List<InputFile> vertexFiles,
      List<InputFile> teleportFiles,
      double damping) {
    this(edgeFiles, options, vertexFiles, teleportFiles, damping, _ -> ReadOptions.DEFAULT);
  }

  /** Creates the reference of a job with default parameters. */
  public static PageRankReference of(List<InputFile> edgeFiles) {
    return new PageRankReference(edgeFiles, ReadOptions.DEFAULT, List.of(), List.of(), 0.85);
  }

  /** Iterates until the L1 error is below 1e-12, or until rounding stops the progress. */
  public ExpectedRanks computeRanks() {
    RowShape shape = options.weighted() ? RowShape.WEIGHTED_EDGE : RowShape.EDGE;
    VertexIndex index = new VertexIndex(edgeFiles, shape, options);
    TransitionMatrix matrix = TransitionMatrix.readMatrix(index, edgeFiles, shape, options);
    index.readRows(vertexFiles, RowShape.VERTEX, sideOptions.apply("vertices"), (_, _, _) -> {});
    double[] teleport = readTeleport(index);
    PowerIteration solution = PowerIteration.solve(matrix, teleport, damping);
    return new ExpectedRanks(index, solution.ranks(), solution.errorBound());
  }

  private double[] readTeleport(VertexIndex index) {
    double[] weights = new double[index.getVertexCount()];
    Arrays.fill(weights, teleportFiles.isEmpty() ? 1 : 0);
    index.readRows(
        teleportFiles,
        RowShape.VERTEX_VALUE,
        sideOptions.apply("teleport"),
        (vertex, _, weight) -> {
          if (vertex < weights.length) {
            weights[vertex] = weight;
          }
        });
    double sum = Arrays.stream(weights).sum();
    if (!(sum > 0)) {
      throw StaggerException.invalidInput(
          "the graph has no vertex with a positive teleport weight");
    }
    return Arrays.stream(weights).map(weight -> weight / sum).toArray();
  }
}
