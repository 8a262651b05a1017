package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.GraphMetadata;
import io.stagger.worker.runtime.shuffle.Shuffle;
import java.util.stream.IntStream;

/**
 * The partitions of a dataset. Every thread computes the same value.
 *
 * @param ownerThreads the thread that stores each partition, on the worker that then owns it
 * @param itemCounts the number of vertices plus the number of edges of each partition, or empty if
 *     the edges have already moved
 */
public record PartitionLayout(GraphMetadata metadata, int[] ownerThreads, long[] itemCounts) {
  /** Returns the partitions of all threads of this worker, ascending. */
  public int[] listWorkerPartitions(Shuffle shuffle) {
    return IntStream.range(0, ownerThreads.length)
        .filter(p -> shuffle.getWorker(ownerThreads[p]) == shuffle.getWorkerIndex())
        .toArray();
  }

  int[] listPartitions(int thread) {
    return IntStream.range(0, ownerThreads.length).filter(p -> ownerThreads[p] == thread).toArray();
  }
}
