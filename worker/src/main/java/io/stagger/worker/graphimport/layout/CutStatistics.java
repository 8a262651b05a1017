package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.GraphMetadata;
import io.stagger.api.graph.GraphPartition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Measures the edges that a layout cuts. */
public final class CutStatistics {
  private CutStatistics() {}

  /**
   * Returns the contribution of {@code partitions} to the share of all edges that leave their
   * worker, and to the share that leave their partition.
   *
   * @param memberPartitions all partitions of the worker that owns {@code partitions}
   */
  public static Map<String, Double> computeMetrics(
      GraphMetadata metadata, int[] memberPartitions, List<GraphPartition> partitions) {
    long remoteCount = 0;
    long sameWorkerCount = 0;
    for (GraphPartition partition : partitions) {
      remoteCount += partition.getEdgeCount() - partition.getLocalEdgeCount();
      for (int other : memberPartitions) {
        sameWorkerCount +=
            findRemoteOffset(partition, metadata.firstVertices()[other + 1])
                - findRemoteOffset(partition, metadata.firstVertices()[other]);
      }
    }
    double edgeCount = (double) Math.max(1, metadata.edgeCount());
    Map<String, Double> metrics = new TreeMap<>();
    metrics.put("edgeCutFraction", (remoteCount - sameWorkerCount) / edgeCount);
    metrics.put("partitionCutFraction", remoteCount / edgeCount);
    return metrics;
  }

  /** Returns the offset of the first remote edge whose target is at least {@code vertex}. */
  private static int findRemoteOffset(GraphPartition partition, int vertex) {
    int index = Arrays.binarySearch(partition.remoteTargets(), vertex);
    return partition.rowOffsets()[partition.getVertexCount() + (index >= 0 ? index : -index - 1)];
  }
}
