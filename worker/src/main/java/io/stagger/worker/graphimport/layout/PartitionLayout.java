package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.GraphMetadata;
import io.stagger.worker.graphimport.exchange.LaneGroup;
import java.util.stream.IntStream;

/**
 * The partitions of a dataset. Every lane computes the same value.
 *
 * @param ownerLanes the lane that stores each partition, on the member that then owns it
 * @param itemCounts the number of vertices plus the number of edges of each partition
 */
public record PartitionLayout(GraphMetadata metadata, int[] ownerLanes, long[] itemCounts) {
  /** Returns the partitions of all lanes of this member, ascending. */
  public int[] listMemberPartitions(LaneGroup group) {
    return IntStream.range(0, ownerLanes.length)
        .filter(p -> group.getMember(ownerLanes[p]) == group.getMemberIndex())
        .toArray();
  }

  int[] listPartitions(int lane) {
    return IntStream.range(0, ownerLanes.length).filter(p -> ownerLanes[p] == lane).toArray();
  }
}
