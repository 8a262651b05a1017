package io.stagger.generator.graph;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The out-degrees of one block of consecutive vertices. All templates of a graph have the same edge
 * count, so an edge index determines its block by division.
 *
 * @param edgeOffsets index of each vertex's first edge, followed by the edge count
 * @param cycleTargets the only target of a vertex on a closed cycle inside the block, or -1
 */
record DegreeTemplate(int[] edgeOffsets, int[] cycleTargets) {
  // Sets how many rounds power iteration needs; calibrated in journal/graph-generator.md.
  private static final double CYCLE_START_PROBABILITY = 0.006;
  private static final double LOG_DEGREE_DEVIATION = 0.9;

  /** Draws a template. Vertex 0 has one edge, which is reserved for a cycle across blocks. */
  static DegreeTemplate drawTemplate(GraphShape shape, int vertexCount, SplittableRandom random) {
    int[] cycleTargets = new int[vertexCount];
    Arrays.fill(cycleTargets, -1);
    double[] weights = new double[vertexCount];
    int linkingVertexCount = 1;
    int vertex = 1;
    while (vertex < vertexCount) {
      int cycleLength = random.nextInt(2, 5);
      if (random.nextDouble() < CYCLE_START_PROBABILITY && vertex + cycleLength < vertexCount) {
        for (int step = 0; step < cycleLength; step++) {
          cycleTargets[vertex + step] = vertex + (step + 1) % cycleLength;
        }
        linkingVertexCount += cycleLength;
        vertex += cycleLength;
        continue;
      }
      if (random.nextDouble() >= shape.danglingFraction || vertex == vertexCount - 1) {
        weights[vertex] = StrictMath.exp(LOG_DEGREE_DEVIATION * random.nextGaussian());
        linkingVertexCount++;
      }
      vertex++;
    }
    int edgeCount = vertexCount * shape.edgesPerVertex;
    double scale = (edgeCount - linkingVertexCount) / Arrays.stream(weights).sum();
    int[] edgeOffsets = new int[vertexCount + 1];
    double offset = 0;
    for (int index = 0; index < vertexCount; index++) {
      if (index == 0 || cycleTargets[index] >= 0 || weights[index] > 0) {
        offset += 1 + weights[index] * scale;
      }
      edgeOffsets[index + 1] = (int) Math.round(offset);
    }
    return new DegreeTemplate(edgeOffsets, cycleTargets);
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
