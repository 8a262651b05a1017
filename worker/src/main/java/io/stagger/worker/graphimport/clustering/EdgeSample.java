package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.layout.OwnedEdges;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;

/**
 * A few out-edges of each owned vertex, and all of a vertex that has few. Edges into hubs are left
 * out: they link unrelated sites, and would overload the hub's owner.
 */
final class EdgeSample {
  /** Half of the sample is divided equally among the sources, and half by their degrees. */
  private static final double EDGES_PER_VERTEX = 6;

  /**
   * A hub is the target of more than one sampled edge in this many, and of {@link #MIN_HUB_COUNT}.
   */
  private static final int HUB_SHARE_DIVISOR = 8192;

  private static final int MIN_HUB_COUNT = 32;
  private static final int SLOT_BITS = 16;

  /** The number of sampled edges by a hash of their target. */
  private final int[] targetCounts = new int[1 << SLOT_BITS];

  private final int hubCount;
  private final IntArrayList sources;
  private final IntArrayList targets;

  /** Samples the owned vertices that {@code isSource} accepts. */
  EdgeSample(OwnedEdges edges, IntPredicate isSource) {
    int capacity =
        (int) Math.min(edges.targets().length, EDGES_PER_VERTEX * edges.getVertexCount());
    sources = new IntArrayList(capacity);
    targets = new IntArrayList(capacity);
    selectEdges(edges, isSource);
    hubCount = Math.max(MIN_HUB_COUNT, targets.size() / HUB_SHARE_DIVISOR);
    removeHubEdges();
  }

  /** Returns the owned vertex at the start of each edge. */
  int[] listSources() {
    return sources.toIntArray();
  }

  /** Returns the global index at the end of each edge. */
  int[] listTargets() {
    return targets.toIntArray();
  }

  boolean isHub(int vertex) {
    return targetCounts[getSlot(vertex)] > hubCount;
  }

  private void selectEdges(OwnedEdges edges, IntPredicate isSource) {
    int sourceCount = 0;
    for (int vertex = 0; vertex < edges.getVertexCount(); vertex++) {
      sourceCount += Math.min(1, edges.getDegree(vertex));
    }
    double halfCount = EDGES_PER_VERTEX / 2 * edges.getVertexCount();
    double countPerSource = halfCount / sourceCount;
    double countPerEdge = halfCount / edges.targets().length;
    for (int vertex = 0; vertex < edges.getVertexCount(); vertex++) {
      int degree = isSource.test(vertex) ? edges.getDegree(vertex) : 0;
      selectOutEdges(
          edges, vertex, Math.min(degree, (int) (countPerSource + countPerEdge * degree)));
    }
  }

  private void selectOutEdges(OwnedEdges edges, int vertex, int count) {
    double stride = (double) edges.getDegree(vertex) / count;
    for (int i = 0; i < count; i++) {
      int target = edges.targets()[edges.offsets()[vertex] + (int) ((i + 0.5) * stride)];
      sources.add(vertex);
      targets.add(target);
      targetCounts[getSlot(target)]++;
    }
  }

  private void removeHubEdges() {
    int count = 0;
    for (int i = 0; i < targets.size(); i++) {
      int target = targets.getInt(i);
      sources.set(count, sources.getInt(i));
      targets.set(count, target);
      count += isHub(target) ? 0 : 1;
    }
    sources.size(count);
    targets.size(count);
  }

  private static int getSlot(int vertex) {
    return HashCommon.mix(vertex) >>> (Integer.SIZE - SLOT_BITS);
  }
}
