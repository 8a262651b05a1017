package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.RangeLookup;
import io.stagger.worker.graphimport.rows.RowChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits one thread's edges by the partition of their source, and its owned ids likewise. A chunk
 * of edges that lies in one partition, as nearly all of a sorted input do, is not copied.
 */
final class GraphSplitter {
  private final IndexedGraph graph;
  private final VertexOrder order;
  private final RangeLookup lookup;
  private final boolean weighted;
  private final int partitionCount;
  private final int maxShortSpan;
  private final int[] sourceBuffer = RowChunk.allocateSourceBuffer();
  private final List<List<RowChunk>> edgesByPartition = new ArrayList<>();

  GraphSplitter(IndexedGraph graph, PartitionLayout layout) {
    this.graph = graph;
    order = graph.idOrder();
    lookup = new RangeLookup(layout.metadata().firstVertices());
    weighted = layout.metadata().weighted();
    partitionCount = layout.metadata().getPartitionCount();
    maxShortSpan = layout.metadata().getVertexCount() / partitionCount / 2;
    for (int partition = 0; partition < partitionCount; partition++) {
      edgesByPartition.add(new ArrayList<>());
    }
  }

  /** Returns the non-empty fragments, and removes all edges from the graph. */
  List<PartitionFragment> splitGraph() {
    splitEdges();
    int[] ends = new int[partitionCount];
    int[] ownedByPartition = IndexArrays.sortByGroup(lookup.findRanges(order.ownedIndexes()), ends);
    List<PartitionFragment> fragments = new ArrayList<>();
    for (int partition = 0, start = 0; partition < partitionCount; start = ends[partition++]) {
      if (start < ends[partition] || !edgesByPartition.get(partition).isEmpty()) {
        int[] owned = Arrays.copyOfRange(ownedByPartition, start, ends[partition]);
        fragments.add(
            new PartitionFragment(
                partition,
                IndexArrays.gatherValues(order.ownedIndexes(), owned, new int[owned.length]),
                graph.directory().ownedIds().selectIds(owned),
                edgesByPartition.get(partition)));
      }
    }
    return fragments;
  }

  private void splitEdges() {
    List<RowChunk> mixedChunks = new ArrayList<>();
    int[] counts = new int[2 * partitionCount];
    for (RowChunk chunk : graph.edges()) {

      if (isInOnePartition(chunk.sources())) {
        edgesByPartition.get(lookup.findRange(chunk.sources()[0])).add(chunk);
      } else {
        mixedChunks.add(chunk);
        countEdges(chunk, counts);
      }
    }
    graph.edges().clear();
    RowChunk[] buckets = new RowChunk[counts.length];
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      int count = counts[bucket];
      if (count > 0) {
        buckets[bucket] = RowChunk.allocateEdges(count, weighted);
        edgesByPartition.get(bucket / 2).add(buckets[bucket]);
      }
    }
    int[] cursors = new int[buckets.length];
    for (RowChunk chunk : mixedChunks) {
      scatterEdges(chunk, buckets, cursors);
    }
  }

  private boolean isInOnePartition(int[] vertices) {
    if (vertices.length == 0) {
      return false;
    }
    int partition = lookup.findRange(vertices[0]);
    for (int vertex : vertices) {
      if (lookup.findRange(vertex) != partition) {
        return false;
      }
    }
    return true;
  }

  /**
   * A partition has a bucket for its short edges, whose targets take fewer bits, and one for the
   * rest.
   */
  private int findBucket(int source, int target) {
    return 2 * lookup.findRange(source) + ((maxShortSpan - Math.abs(target - source)) >>> 31);
  }

  private void countEdges(RowChunk chunk, int[] counts) {
    int[] sources = chunk.expandSources(sourceBuffer);
    for (int i = 0; i < chunk.targets().length; i++) {
      counts[findBucket(sources[i], chunk.targets()[i])]++;
    }
  }

  private void scatterEdges(RowChunk chunk, RowChunk[] buckets, int[] cursors) {
    int[] sources = chunk.expandSources(sourceBuffer);
    for (int i = 0; i < chunk.targets().length; i++) {
      int bucketIndex = findBucket(sources[i], chunk.targets()[i]);
      buckets[bucketIndex].setRow(cursors[bucketIndex]++, sources[i], chunk, i);
    }
  }
}
