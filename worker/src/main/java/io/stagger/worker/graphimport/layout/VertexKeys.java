package io.stagger.worker.graphimport.layout;

/**
 * Orders the owned vertices of all threads by a key, and estimates their cost in a round.
 *
 * @param keys non-negative; the vertices of a cluster share all but the low {@link
 *     #SUBCLUSTER_BITS}
 * @param remoteTargetCounts the distinct remote targets that each vertex adds to the partitions
 *     near it, apart from those within its cluster
 * @param clusterInDegrees the number of edges into each vertex from its own cluster
 */
public record VertexKeys(
    OwnedEdges edges, int[] keys, float[] remoteTargetCounts, float[] clusterInDegrees) {
  public static final int KEY_BITS = Integer.SIZE - 1;
  public static final int SUBCLUSTER_BITS = 13;

  /** The distinct targets for each edge that leaves its site, on generated crawls. */
  public static final float TARGETS_PER_LONG_EDGE = 0.6f;

  /** Creates keys and estimates of zero. */
  public VertexKeys(OwnedEdges edges) {
    this(
        edges,
        new int[edges.getVertexCount()],
        new float[edges.getVertexCount()],
        new float[edges.getVertexCount()]);
  }

  /**
   * Returns the expected number of partitions that have a vertex as a remote target, if the sources
   * of its {@code inDegree} edges are spread over {@code partitionCount} partitions with its own.
   */
  public static double estimateRemoteCopies(double inDegree, double partitionCount) {
    return partitionCount <= 1
        ? 0
        : (1 - partitionCount) * StrictMath.expm1(-inDegree / partitionCount);
  }
}
