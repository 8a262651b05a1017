package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.worker.dataset.GraphBlock;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One unit's vertices in a {@link GatheredSystem}, with their near edges to each other and all
 * their far edges.
 *
 * @param offsets the first edge of each of {@code vertices}, followed by the edge count
 * @param targetUnits the unit of each far edge's target, or {@link #NEAR}
 * @param targets the local index of each edge's target
 * @param coefficients what each edge carries if its source has the value 1
 */
record GatheredPart(
    int[] vertices,
    int[] offsets,
    int[] targetUnits,
    int[] targets,
    double[] values,
    double[] residuals,
    double[] coefficients) {
  static final int NEAR = -1;

  /** A score's bucket is the exponent and the first two mantissa bits of its float. */
  private static final int BUCKET_SHIFT = 21;

  /**
   * Selects the vertices with the greatest value and residual for their size, up to {@code share}
   * of the unit's size. A set whose error falls slowly amplifies its input by the same factor, so
   * its values identify it even while its residual is at one vertex.
   */
  static VertexSet selectCandidates(
      GraphBlock block, double[] values, double[] nextValues, double share) {
    double valueNorm = Double.MIN_NORMAL;
    double residualNorm = Double.MIN_NORMAL;
    for (int vertex = 0; vertex < values.length; vertex++) {
      valueNorm += Math.abs(values[vertex]);
      residualNorm += Math.abs(nextValues[vertex] - values[vertex]);
    }
    int[] degrees = block.getOutDegrees().toArray(GraphBlock.INT32);
    int[] buckets = new int[values.length];
    long[] bucketSizes = new long[1 << (Integer.SIZE - BUCKET_SHIFT)];
    for (int vertex = 0; vertex < values.length; vertex++) {
      int size = SlowSubgraph.VERTEX_SIZE + degrees[vertex];
      double score =
          Math.abs(values[vertex]) / valueNorm
              + Math.abs(nextValues[vertex] - values[vertex]) / residualNorm;
      if (degrees[vertex] > 0) {
        buckets[vertex] = Float.floatToRawIntBits((float) (score / size)) >>> BUCKET_SHIFT;
        bucketSizes[buckets[vertex]] += size;
      }
    }
    double remainingSize =
        share * (block.getEdgeCount() + (double) SlowSubgraph.VERTEX_SIZE * values.length);
    int minBucket = bucketSizes.length;
    while (minBucket > 1 && bucketSizes[minBucket - 1] <= remainingSize) {
      remainingSize -= (double) bucketSizes[--minBucket];
    }
    IntArrayList candidates = new IntArrayList();
    for (int vertex = 0; vertex < values.length; vertex++) {
      if (buckets[vertex] >= minBucket) {
        candidates.add(vertex);
      }
    }
    return new VertexSet(candidates.toIntArray());
  }

  /** {@code nextValues} is one synchronous update of the unit's {@code values}. */
  static GatheredPart create(
      FixedPointJob job,
      VertexProgram program,
      SlowEdges edges,
      double[] values,
      double[] nextValues) {
    int vertexCount = edges.vertices().getCount();
    int edgeCount = edges.targets().length;
    GatheredPart part =
        new GatheredPart(
            new int[vertexCount],
            edges.offsets(),
            new int[edgeCount],
            new int[edgeCount],
            new double[vertexCount],
            new double[vertexCount],
            new double[edgeCount]);
    for (int index = 0; index < vertexCount; index++) {
      int vertex = edges.vertices().getVertex(index);
      part.vertices[index] = vertex;
      part.values[index] = values[vertex];
      part.residuals[index] = nextValues[vertex] - values[vertex];
      double share = program.map(vertex, 1);
      for (int edge = part.offsets[index]; edge < part.offsets[index + 1]; edge++) {
        int target = edges.targets()[edge];
        int row = target - vertexCount;
        part.targetUnits[edge] = row < 0 ? NEAR : edges.rows().units()[row];
        part.targets[edge] =
            row < 0 ? edges.vertices().getVertex(target) : edges.rows().vertices()[row];
        part.coefficients[edge] =
            edges.weights().length == 0 ? share : job.applyWeight(share, edges.weights()[edge]);
      }
    }
    return part;
  }

  static GatheredPart decode(ByteBuffer encoded) {
    ArrayCodec input = new ArrayCodec(encoded);
    return new GatheredPart(
        input.readInts(),
        input.readInts(),
        input.readInts(),
        input.readInts(),
        input.readDoubles(),
        input.readDoubles(),
        input.readDoubles());
  }

  ByteBuffer encode() {
    return ArrayCodec.encodeArrays(
        List.of(vertices, offsets, targetUnits, targets), List.of(values, residuals, coefficients));
  }
}
