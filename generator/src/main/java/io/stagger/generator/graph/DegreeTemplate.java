package io.stagger.generator.graph;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The out-degrees of one block of consecutive vertices. All templates of a graph have the same edge
 * count, so an edge index determines its block by division.
 *
 * @param edgeOffsets index of each vertex's first edge, followed by the edge count
 * @param setPages for each vertex, its role in a slow set, or null
 */
record DegreeTemplate(int[] edgeOffsets, @Nullable SetPage[] setPages) {
  // Sets how many rounds power iteration needs; calibrated in journal/graph-generator.md.
  private static final double SET_START_PROBABILITY = 0.003;
  private static final double LOG_DEGREE_DEVIATION = 0.9;

  /** Page {@code index} of {@code set}. A set has consecutive vertices of the template. */
  record SetPage(SlowSet set, int index) {}

  static DegreeTemplate drawTemplate(
      GraphShape shape, int vertexCount, int edgeCount, SplittableRandom random) {
    @Nullable SetPage[] setPages = new @Nullable SetPage[vertexCount];
    int[] minDegrees = new int[vertexCount];
    double[] weights = new double[vertexCount];
    int spareEdgeCount = edgeCount;
    int vertex = 0;
    while (vertex < vertexCount) {
      SlowSet set = random.nextDouble() < SET_START_PROBABILITY ? SlowSet.drawSet(random) : null;
      if (set != null
          && vertex + set.getPageCount() < vertexCount
          && set.countEdges() + vertexCount < spareEdgeCount) {
        for (int page = 0; page < set.getPageCount(); page++, vertex++) {
          setPages[vertex] = new SetPage(set, page);
          minDegrees[vertex] = set.targets()[page].length;
        }
        spareEdgeCount -= set.countEdges();
        continue;
      }
      if (random.nextDouble() >= shape.danglingFraction || vertex == vertexCount - 1) {
        weights[vertex] = StrictMath.exp(LOG_DEGREE_DEVIATION * random.nextGaussian());
        minDegrees[vertex] = 1;
        spareEdgeCount--;
      }
      vertex++;
    }
    double scale = spareEdgeCount / Arrays.stream(weights).sum();
    int[] edgeOffsets = new int[vertexCount + 1];
    double offset = 0;
    for (int index = 0; index < vertexCount; index++) {
      offset += minDegrees[index] + weights[index] * scale;
      edgeOffsets[index + 1] = (int) Math.round(offset);
    }
    return new DegreeTemplate(edgeOffsets, setPages);
  }

  /** Returns the vertex whose edges include {@code edgeIndex}. */
  int findSource(int edgeIndex) {
    int position = Arrays.binarySearch(edgeOffsets, edgeIndex);
    int vertex = position >= 0 ? position : -position - 2;
    while (edgeOffsets[vertex + 1] <= edgeIndex) {
      vertex++;
    }
    return vertex;
  }
}
