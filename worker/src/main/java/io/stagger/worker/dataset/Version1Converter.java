package io.stagger.worker.dataset;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.api.graph.GraphPartition;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Converts to and from the API types with {@code int} global indexes. Version 1 datasets decode to
 * them, and a job that is no {@code LargeGraphJob} takes them.
 */
public final class Version1Converter {
  private Version1Converter() {}

  static StoredGraphMetadata convertMetadata(GraphMetadata graph) {
    return new StoredGraphMetadata(
        Arrays.stream(graph.firstVertices()).asLongStream().toArray(),
        graph.edgeCount(),
        graph.textIds(),
        graph.weighted(),
        graph.undirected());
  }

  /** Returns the edges of {@code partition} in its order. They share its arrays. */
  public static UnitEdges listEdges(GraphPartition partition) {
    int vertexCount = partition.getVertexCount();
    int[] offsets = partition.rowOffsets();
    long[] targets = new long[partition.getEdgeCount()];
    for (int row = 0; row + 1 < offsets.length; row++) {
      int target =
          row < vertexCount
              ? partition.firstVertex() + row
              : partition.remoteTargets()[row - vertexCount];
      Arrays.fill(targets, offsets[row], offsets[row + 1], target);
    }
    return new UnitEdges(
        partition.firstVertex(),
        partition.ids(),
        targets.length,
        partition.sources(),
        targets,
        partition.weights());
  }

  /** Refuses a graph whose global indexes exceed an {@code int}. */
  public static GraphMetadata toGraphMetadata(StoredGraphMetadata graph) {
    if (graph.getVertexCount() > Integer.MAX_VALUE) {
      throw new StaggerException(
          ErrorCode.REFUSED,
          ("the graph has %d vertices, but the algorithm's int indexes allow %d; implement"
                  + " LargeGraphAlgorithm")
              .formatted(graph.getVertexCount(), Integer.MAX_VALUE));
    }
    return new GraphMetadata(
        Arrays.stream(graph.firstVertices()).mapToInt(Math::toIntExact).toArray(),
        graph.edgeCount(),
        graph.textIds(),
        graph.weighted(),
        graph.undirected());
  }

  /**
   * Copies a unit of a graph that {@link #toGraphMetadata} accepts to the heap. The order of the
   * edges differs from the block's.
   */
  public static GraphPartition toGraphPartition(GraphBlock unit) {
    int firstVertex = Math.toIntExact(unit.getFirstVertex());
    int vertexCount = unit.getVertexCount();
    int[] remoteTargets =
        Arrays.stream(unit.readFarTargets())
            .filter(target -> target < firstVertex || target - firstVertex >= vertexCount)
            .mapToInt(Math::toIntExact)
            .toArray();
    int[] rows = findRows(unit, remoteTargets);
    int[] offsets = new int[vertexCount + remoteTargets.length + 1];
    for (int row : rows) {
      offsets[row + 1]++;
    }
    GraphBlockWriter.accumulateCounts(offsets, offsets.length);
    int[] cursors = offsets.clone();
    int[] storedEdges = new int[rows.length];
    for (int edge = 0; edge < rows.length; edge++) {
      storedEdges[cursors[rows[edge]]++] = edge;
    }
    int[] sources = unit.readSources();
    double[] weights = unit.readWeights();
    return new GraphPartition(
        unit.getIndex(),
        firstVertex,
        unit.readIds(),
        IntStream.range(0, vertexCount).map(unit::getOutDegree).toArray(),
        remoteTargets,
        offsets,
        Arrays.stream(storedEdges).map(edge -> sources[edge]).toArray(),
        weights == null
            ? null
            : Arrays.stream(storedEdges).mapToDouble(edge -> weights[edge]).toArray());
  }

  /** Returns the partition's row for each edge of {@code unit}. Remote targets ascend in both. */
  private static int[] findRows(GraphBlock unit, int[] remoteTargets) {
    long[] targets = unit.readTargets();
    int[] rows = new int[targets.length];
    int remoteIndex = 0;
    for (int edge = 0; edge < rows.length; edge++) {
      long localTarget = targets[edge] - unit.getFirstVertex();
      if (localTarget >= 0 && localTarget < unit.getVertexCount()) {
        rows[edge] = (int) localTarget;
      } else {
        remoteIndex += remoteTargets[remoteIndex] == targets[edge] ? 0 : 1;
        rows[edge] = unit.getVertexCount() + remoteIndex;
      }
    }
    return rows;
  }
}
