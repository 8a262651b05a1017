package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.GraphPartition;
import io.stagger.formats.IdSigns;
import java.util.List;

/**
 * The partitions that one thread stores, and the layout of all.
 *
 * @param ownedIndexes the final index of each id that the thread owns
 */
public record ThreadPartitions(
    PartitionLayout layout, List<GraphPartition> partitions, int[] ownedIndexes) {
  /** Marks the ids as unsigned if the input's {@code signs} say so. */
  public ThreadPartitions applySigns(IdSigns signs) {
    return signs == IdSigns.UNSIGNED
        ? new ThreadPartitions(
            layout, partitions.stream().map(ThreadPartitions::markUnsigned).toList(), ownedIndexes)
        : this;
  }

  private static GraphPartition markUnsigned(GraphPartition partition) {
    return new GraphPartition(
        partition.index(),
        partition.firstVertex(),
        partition.ids().withSignedness(true),
        partition.outDegrees(),
        partition.remoteTargets(),
        partition.rowOffsets(),
        partition.sources(),
        partition.weights());
  }
}
