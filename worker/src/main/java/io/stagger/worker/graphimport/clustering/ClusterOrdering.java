package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.layout.OwnedEdges;
import io.stagger.worker.graphimport.layout.VertexKeys;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the sites of a graph from its edges alone (journal/graph-partitioner.md). Each vertex
 * starts with the largest label among itself and its targets, which similar pages share. Two rounds
 * of label propagation form small clusters, {@link ClusterMerger} merges them, and a last round
 * corrects the vertices that were in a wrong one.
 */
final class ClusterOrdering {
  /** A merged cluster is known by a hash. Two clusters with equal hashes only interleave. */
  private static final int CLUSTER_BITS = VertexKeys.KEY_BITS - VertexKeys.SUBCLUSTER_BITS;

  private final OwnedEdges edges;
  private final IdDirectory directory;
  private final ShuffleThread thread;
  private final VertexLabels vertexLabels;
  private final NeighborLabels neighbors;

  /** The small cluster of each owned vertex. */
  private final int[] labels;

  ClusterOrdering(OwnedEdges edges) {
    this.edges = edges;
    directory = edges.directory();
    thread = directory.thread();
    vertexLabels = VertexLabels.create(directory.getIdCount());
    neighbors = new NeighborLabels(directory);
    labels = new int[edges.getVertexCount()];
  }

  /** This is a collective operation. */
  CompletableFuture<VertexKeys> orderVertices() {
    long startNanos = thread.getComputeNanos();
    return thread
        .compute("sample edges", this::sampleEdges)
        .thenCompose(sample -> neighbors.sendEdges(sample, labels))
        .thenCompose(_ -> thread.compute("propagate labels", this::updateLabels))
        .thenCompose(neighbors::sendToSources)
        .thenCompose(_ -> thread.compute("propagate labels", this::updateLabels))
        .thenCompose(
            _ -> new ClusterMerger(directory, vertexLabels).mergeClusters(neighbors, labels))
        .thenCompose(clusters -> {
          Arrays.setAll(clusters, vertex -> hashLabel(clusters[vertex], CLUSTER_BITS));
          thread.fuseNextOperations(2);
          // The speeds from indexing are stale by now.
          thread.shareSpeed(labels.length, thread.getComputeNanos() - startNanos);
          return thread.computeAfter(
              neighbors.sendBothWays(clusters).thenCompose(_ -> thread.awaitSpeeds()),
              "propagate labels",
              _ -> createKeys(clusters));
        });
  }

  private EdgeSample sampleEdges() {
    EdgeSample sample = new EdgeSample(edges, _ -> true);
    for (int vertex = 0; vertex < labels.length; vertex++) {
      int label = findLargestLabel(vertex);
      if (sample.isHub(vertexLabels.getVertex(label))) {
        label = findLargestNonHubLabel(vertex, sample);
      }
      labels[vertex] = Math.max(label, vertexLabels.getLabel(directory.getFirstIndex() + vertex));
    }
    return sample;
  }

  /** Returns the largest label among the targets of {@code vertex}, or 0. */
  private int findLargestLabel(int vertex) {
    int largest = 0;
    for (int edge = edges.offsets()[vertex]; edge < edges.offsets()[vertex + 1]; edge++) {
      largest = Math.max(largest, vertexLabels.getLabel(edges.targets()[edge]));
    }
    return largest;
  }

  private int findLargestNonHubLabel(int vertex, EdgeSample sample) {
    int largest = 0;
    for (int edge = edges.offsets()[vertex]; edge < edges.offsets()[vertex + 1]; edge++) {
      int target = edges.targets()[edge];
      largest = Math.max(largest, sample.isHub(target) ? 0 : vertexLabels.getLabel(target));
    }
    return largest;
  }

  private int[] updateLabels() {
    VoteCounter counter = new VoteCounter();
    neighbors.visitVertices((vertex, votes, from, _, to) ->
        labels[vertex] = counter.findWinner(labels[vertex], votes, from, to));
    return labels;
  }

  /**
   * Runs the last round on the merged {@code clusters}. The small clusters order their vertices.
   */
  private VertexKeys createKeys(int[] clusters) {
    VertexKeys result = new VertexKeys(edges);
    VoteCounter counter = new VoteCounter();
    float edgesPerSample = (float) edges.targets().length / Math.max(1, neighbors.getEdgeCount());
    neighbors.visitVertices((vertex, votes, from, middle, to) -> {
      int cluster = counter.findWinner(clusters[vertex], votes, from, to);
      result.keys()[vertex] =
          (cluster << VertexKeys.SUBCLUSTER_BITS)
              | hashLabel(~labels[vertex], VertexKeys.SUBCLUSTER_BITS);
      int longEdgeCount = middle - from - countVotes(cluster, votes, from, middle);
      result.remoteTargetCounts()[vertex] =
          VertexKeys.TARGETS_PER_LONG_EDGE
              * longEdgeCount
              * edges.getDegree(vertex)
              / Math.max(1, middle - from);
      result.clusterInDegrees()[vertex] = edgesPerSample * countVotes(cluster, votes, middle, to);
    });
    return result;
  }

  private static int countVotes(int label, int[] votes, int from, int to) {
    int count = 0;
    for (int i = from; i < to; i++) {
      count += ((votes[i] ^ label) - 1) >>> 31;
    }
    return count;
  }

  private static int hashLabel(int label, int bitCount) {
    return HashCommon.murmurHash3(label) >>> (Integer.SIZE - bitCount);
  }
}
